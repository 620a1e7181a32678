# Published rows were lost without a halt when a longer, older log returned

**Found by** the independent test of leads.

**Symptom.** A second unclean election returned a partition to its first broker, whose log was longer. None of the 100 rows since the first election remained, and the job ran on.

**Cause.** A leader that never had the requested epoch answers with an earlier epoch and its end. `RowLossDetector` compared only that end.

**Fix.** It compares the epoch too. That needs the epoch of the partition's last record: positions had the epoch of the leader, which may have written nothing, so that other replicas never learn of it.
`row_positions` now has the record's epoch. A commit record without `topic_ids` has the old meaning, and only its offset is compared.

**Cost.** Up to two more requests to each broker when a session opens, or after a change of leader.

**Tests.** `ReplacedLogTest.haltsOnLongerLogOfOlderLeaderEpoch`, and `continuesAfterLeaderEpochsWithoutRecords` against a false halt.
