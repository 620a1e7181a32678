# With an Iceberg sink, SIGTERM never published the last checkpoint

**Found by** an independent test of clients and connectors.

**How it showed.** After SIGTERM, each commit of `weir run` failed with a rejected task for 30 s, so such a job could not be upgraded either.

**Cause.** The library's shared thread pools have shutdown hooks, which run beside the engine's.

**Fix.** Commits and expiries use a pool of the sink's own. `WarehouseFileIo` deletes in bulk, or else the removal of old metadata would use the library's pool after each commit.

**Cost.** Old metadata files are deleted one after another.

**Multipart uploads** had a further pool with a shutdown hook, which a test confirmed. The library has no setting for it, so `MultipartPool` sets its private field first. A threshold above the size of any file would avoid the pool, but upload each file in one request, after it is complete.

**Test.** `ShutdownTest`.
