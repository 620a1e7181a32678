# A second job made the directory of `weir run` unusable

**Found by** the independent test of the operator's tools. After a trial job was submitted through `--http-port`, every later `weir run` was refused.

**Cause.** `RunCommand` refused a directory in which any job had another name.

**Fix.** It refuses only a directory that has jobs and none with its name, and takes its settings from that job alone. It costs nothing.

**Test.** `SnapshotDirectoryTest.resumesRunBesideASecondJobAndNeverRecreatesItsSnapshots`.
