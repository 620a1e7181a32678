# A schema that no record needed left a job degraded

**Found by** the independent test of the input fixes.

**How it showed.** With an id in `invalid-schema-ids` that the registry lacks, the job published its rows, but its status was degraded with "Cannot get schema id 99" for ever.

**Cause.** The check of a union's branch looks up all listed ids and needs only one. The failure of any look-up stayed until that id was found.

**Fix.** A failure is an outage only while its id is looked up again, or for 5 s after it.

**Cost.** Such a job is degraded for those 5 s.

**Test.** `FramingTest.reportsNoOutageForSchemaThatNoRecordAwaits`.
