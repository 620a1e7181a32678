# A snapshot directory that returned without `.temporary` refused all writes

**Found by** the independent test of the operator's tools.

**How it showed.** After `cp -a OLD/* NEW/` under a running cluster, nothing was published until a process opened the store again. 6e56040 has it too.

**Cause.** Only the store's constructor created that directory.

**Fix.** Each write and deletion creates it if the store's marker is present.

**Cost.** One file look-up for each of them.

**Test.** `DirectoryObjectStoreTest.continuesInARestoredDirectoryWithoutItsTemporaryDirectory`.
