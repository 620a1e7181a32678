# A replaced worker moved the consumer group's offsets back

**Found by** the second independent test that followed up the open leads.

**How it showed.** A paused worker was replaced, the job was stopped, and the worker continued. The group went from 1000 back to 110.

**Cause.** The worker reported its last commit record without checking its epoch.

**Fix.** It checks the job's epoch before each report. Never lowering a group's offset was rejected, because a rollback to a savepoint must lower it. Kafka cannot fence the write, so a pause between the check and the write can still lower the offsets until the next report.

**Cost.** One read of the job record for each report.

**Test.** `OffsetReporterTest`.
