# Copies of one state

**Problem.** Two processes that started from copies of one state directory corrupted their common output in 3 of 6 runs. Both have the same job id, epochs and
checkpoint numbers, and each has a metadata store of its own, so no fencing applies. One took the other's commit of checkpoint `n` for its own, and continued from other offsets.

| Option | Outcome |
| --- | --- |
| Compare the commit record's offsets | Equal offsets do not imply equal rows for a job that is not deterministic, and the published checkpoint's offsets are not in the job's record |
| A digest of the manifest | Works, but the manifest of a restore point replaces the saved one under the same number, so the digest would have to be carried along anyway |
| A lock or lease in the output | Safety would depend on a clock, and a restored backup has no live holder |
| **A random id for each checkpoint, in the manifest, the job's record and the commit record** | Chosen. The sink's compare-and-swap on its last commit then decides between the copies |

Reading the code for copies that share an S3 prefix found two more faults. They wrote different bytes under the same object names, so names now have a nonce.
And the loser's collector, bounded by its own saved checkpoint, deleted the winner's objects. The bound is now the published checkpoint, which is common to both.
That also removed the collector's reads of unpublished manifests. `model/clone.pml` fails without each of the three guards.

A copy with a lower epoch was refused by the directory and PostgreSQL sinks at each opening, and retried without end. After such a refusal it now reads the last commit, and halts if that is not its own.

**A wrong guess in the test.** The first version of `ClonedStateTest` restarted the original beside one copy. It passed without the id, because the original resumed seconds earlier and the
copy was refused as behind. Now two copies start together, and the sink refuses commits until both have saved checkpoints. Without the id, 2 of its 40 seeds publish wrong rows.

Checkpoints of 4bcc293 have no id. Two copies that had already diverged under that release are not told apart until one of them saves a checkpoint.
