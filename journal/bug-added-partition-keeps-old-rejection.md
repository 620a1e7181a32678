# A saved rejection applied to a partition that the new topic got later

Found by the independent test of the fix for saved decisions.

**How it showed.** A source with `refunds/1:1=reject` moved to a topic with one partition. That topic got a second partition, whose valid record at offset 1 was rejected.

**Cause.** The [check](bug-readded-source-keeps-decision.md) covered only the partitions that existed at the upgrade.

**Fix.** `DecisionCheck` covers each partition that a decision names. One that does not exist starts at offset 0.

**Cost.** None.

**Test.** `JobVersionTest.refusesToRetainAnyDecisionAtAnotherLocation`.
