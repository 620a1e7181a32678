# The checkpoint that loads the tables ends the rollback of an upgrade

**Found by** a reading of the code.

**How it showed.** An upgrade of a job with a table added a state, and halted after 3 s in its first record. The previous version was refused, because it lacks that state. Without the table, it resumed.
So it did, in one run each, after an immediate halt and an immediate exception.

**Cause.** The checkpoint that loads the tables is saved with the new version's shape while the first record is processed, and `JobPreparer` checks each version against the last saved checkpoint.

**Open.** No row is lost or repeated. The refusal names the change with which the previous code continues, and the upgrade's savepoint remains on a cluster.

**Considered.** Neither was built.
A check against the checkpoint before the upgrade would be unsafe: the load's snapshot already has the new version's schemas, retentions and drops, and its commit record is published.
Saving the load only with the following checkpoint needs two checkpoints in flight, and does not cover a load that takes several.
Dropping a state without the flag if it is empty would be safe, but neither a manifest nor a root says that a state was never written: all values of a key share one row.
It needs a flag for each state in the root and the handle, which each write sets, and would still refuse a version that has added a field.

**Test.** The expected failure `files/table-load-prevents-rollback`.
