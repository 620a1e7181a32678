# A start offset had no leader epoch

**Found by** the independent test that followed up the open leads.

**How it showed.** A job with `start=latest` had read nothing when an unclean election truncated the log. It skipped 100 records of the regrown log.

**Cause.** Only a fetched batch gave a position its epoch, so the leader had nothing to check.

**Fix.** A start offset is saved with the epoch of the batch before it, which is fetched for that. The epoch that ListOffsets returns for the end
would not do: it is the leader's own, and other replicas never learn of an epoch without records, so a clean election would halt the job. A start at the log's first offset has no earlier record and still has no epoch.

**Cost.** One fetch of a batch for each partition at a job's first start.

**Test.** `KafkaSourceFaultTest.haltsOnLongerLogOfEarlierEpoch`, and `continuesFromOffsetsThatWereTakenInEpochWithoutRecords` against false halts.
