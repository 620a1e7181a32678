# A worker with a read-only output mount stayed the publisher

**Found by** the independent test of the connectors.

**How it showed.** Nothing was published during the 50 s of the fault, although the other worker could write.

**Cause.** The directory sink's probe only read the last commit.

**Fix.** It also checks for write access.

**Cost.** None.

**Test.** `DirectorySinkTest.isUnreachableWithoutWriteAccess`.
