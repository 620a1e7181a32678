# On Kafka 3, a lost commit marker lost published rows without a halt

**Found by** the independent test of leads.

**Symptom.** A power loss of a 3.9.1 broker took one partition's commit marker, after a later checkpoint had written only to another partition. The recovery aborted the 39 published rows, and the job ran on.

**Cause.** The recovery searched only the last transaction of the other partitions for the commit. Its abort marker then took the lost marker's offset, and a Kafka 3 broker that restarts keeps its leader epoch, so nothing showed the loss.

**Fix.** The topics are now [synced](bug-K4-lost-marker-then-retention.md). Besides, a transaction whose commit record is visible is committed, however old. Any other transaction of Weir's that is open before the last commit's positions halts the job, and is not aborted.
Two other checks relied on an unchanged leader epoch, those of [written rows](bug-K6-repeated-marker-hides-lost-row.md) and of [the commits topic](bug-K23-retention-after-kill-halts.md). They now do so only for synced topics.

On Kafka 4 the marker is restored too, but the job still halts, because the leader epochs show a truncation and not what it removed.

**Cost.** A session that finds an open transaction reads the last commit record and the producers once more.

**Tests.** `ReplacedLogTest.restoresLostCommitMarkerOfEarlierCheckpoint` and `abortsNoTransactionThatStartsBeforeLastCommit`.
