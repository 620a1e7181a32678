# `state inspect` passed a checkpoint with damaged staged output

**Found by** the independent test of the operator's tools. The command reported correct checksums, and the resume then halted on a damaged row.

**Cause.** The command read only keyed state, and did not know the unpublished checkpoints.

**Fix.** `latest-checkpoint` also returns `unpublished_manifests`, and the command verifies each of them and all of its staged output. It costs a read
of that output.

**Test.** `SnapshotDirectoryTest.inspectFindsDamagedOutputOfAnUnpublishedCheckpoint`.
