# A worker with a full cache disk could not load a jar

**Found by** the independent test that records whole deployments.

**Symptom.** After an upgrade to another jar, the job stayed in `restoring` until the disk had room.

**Cause.** The jar had to be written to the cache directory.

**Fix.** If that fails, `JarCache` writes a private file to `/dev/shm` or the temporary directory, and deletes it with its class loader or at the exit. Loading from the heap was rejected, because [a jar may exceed it](bug-large-jar-kills-processes.md).

**Cost.** Until then the jar may take memory. A killed worker leaves the file, and a worker that can write to none of the three places still waits.

**Tests.** `JarJobLoaderTest.loadsJarThatTheCacheDirectoryCannotHold`.
