# A value that follows the registration of its schema id at once halts the job

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** An id of `invalid-schema-ids` had been absent. The halt said that the registry lacks it.

**Cause.** An absence holds for 5 s after the last look-up.

**Open.** No fix was tried. The halt should await one more look-up.

**Test.** `kafka/just-registered-id-halts-job` in `system-tests/known-issues`.
