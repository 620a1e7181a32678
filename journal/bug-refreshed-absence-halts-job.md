# The first value of a just registered schema id halted the job at any time

**Found by** the independent test of the connectors.

**How it showed.** The halt said that the registry lacks an id of `invalid-schema-ids`, which it had. No release had it.

**Cause.** The [repeated look-ups](bug-just-registered-id-halts-job.md) kept the absence from expiring, and the check decided by an answer that preceded the value.

**Fix.** An absence halts the job only if a look-up has confirmed it that started after the first check of that branch.

**Cost.** Such a halt can wait for two more look-ups.

**Test.** `FramingTest.looksUpAbsentIdAgainBeforeHalt`.
