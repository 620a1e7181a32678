# A cache directory that was created again was readable by all users

- **Found by:** the independent test of the stores.
- **How it showed:** After `state/` of a running worker was deleted, it returned with the mode 755.
- **Cause:** Only the worker's start created it as a private directory. `DiskCache`, `TemporaryFile` and `CacheIndex` used the umask.
- **Fix:** All three create missing directories with the mode 700.
- **Cost:** None.
- **Test:** `CacheDirectoryTest`, for tables and temporary files.
