# The manual's test of a ZooKeeper backup was refused

**Found by** the independent test of the operator's tools.

**How it showed.** A coordinator on the backup exited with 3 for a copy of the store at another path.

**Cause.** The manual omitted that the metadata records the store's location.

**Fix.** The manual asks for copies of the store and the outputs at the same locations, on other machines. The refusal stays, because it protects a cluster from a wrong `--snapshots`.

**Cost.** None.

**Test.** None: only the manual changed. The finder's script, which uses another path, is still refused.
