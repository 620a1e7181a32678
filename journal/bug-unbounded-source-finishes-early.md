# A job finished although its source had a further partition

**Found by** the independent test of the core.

**How it showed.** A custom unbounded source listed a new segment, and then ended its only other one. The job finished with 100 of 200 rows.

**Cause.** A checkpoint follows the end of the input at once, but the check for added partitions runs every 5 s.

**Fix.** A checkpoint that ends an unbounded source is saved only after a later check has found no new partition. A successor that is listed even later cannot be told from the end of the input, which the connector contract now says.

**Cost.** That checkpoint waits for one call of `discoverPartitions`.

**Test.** `AddedPartitionTest.addsSuccessorBeforeTheEndOfTheLastPartitionIsSaved`.
