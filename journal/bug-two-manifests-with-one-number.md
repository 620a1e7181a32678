# A continuation could start from a checkpoint that was never published

**Found by** reading, as a lead of the independent tests, and shown only in the simulator. Copies of a job's record, such as a restored ZooKeeper,
store different checkpoints under one number. A continuation took the first by name. It was then refused although the published one was there, or with
`--ignore-old-output` started from the wrong one.

**Cause.** `StoredCheckpoints` ignored the `checkpoint_id`.

**Fix.** `OriginSelection` takes the checkpoint whose id the old output has. Without the old output it refuses, and lists the manifests with their
ids. The usual case of one checkpoint costs nothing.

**Test.** `ContinuationTest.continuesFromThePublishedOneOfTwoCheckpointsWithOneNumber`.
