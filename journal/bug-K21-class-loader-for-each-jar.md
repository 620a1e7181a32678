# Each upgrade kept the previous jar's classes

**Found by** a review of the code, and reproduced by the independent test of long runs.

**Symptom.** A worker with 256 MiB of heap ran out of memory at about the 27th upgrade of a jar with a static table of 8 MiB.

**Cause.** `JarJobLoader` kept each class loader, and each copy of a jar.

**Fix.** `JobCatalog` keeps the deployed definition of a job and at most one other, until [the job ends](bug-ended-jobs-keep-files-on-heap.md). `JarCache` deletes a copy when the garbage collector has freed its last loader.
Closing the loader at once was rejected, because a cancelled task may still load classes while it releases its resources. A copy that a killed process leaves stays until a job uses it again.

**Cost.** A return to an earlier jar fetches it again.

**Tests.** `JobVersionTest.releasesTheCodeOfReplacedVersionsAndEndedJobsOnAllWorkers` and `JarJobLoaderTest.deletesTheFileWhenNoScopeUsesIt`.
