# A table dropped a deletion that was in another partition than its row

Found by the independent test of Kafka input and tables.

**How it showed.** A directory had a full export and a small file of deletions. All 100 deleted meters kept their contracts, and the job did not halt.

**Cause.** Partitions load concurrently, so the short one came first. A deletion that found no row left no trace, and the row that followed had nothing to conflict with.

**Fix.** A deletion is stored with its partition, so the check of two partitions gives the same result in both orders. Deletions in several partitions, with no row, do not conflict.
Storing deletions only during the load was rejected: a lagging partition has the same race later.

**Cost.** Each deleted key keeps an entry in state. The stored value has a flag in its first number; earlier values read unchanged.

**Test.** `TableLifecycleTest.haltsAtRowWhoseDeletionCameFirstFromAnotherPartition`.
