# A jar within the limit ended every worker, or every coordinator

**Found by** the independent test of the stores.

**Symptom.** A jar of 100 MiB ended all workers with 128 MiB of heap, again at each restart. One of 250 MiB ended coordinators with 512 MiB.

**Cause.** Both held the whole jar on the heap, the coordinator several times.

**Fix.** A worker streams the jar to its file in parts of 4 MiB, and checks the digest as a stream. A coordinator accepts one jar at a time, and refuses one above a fifth of its heap with the option that helps.

Still open: the files that flags name are part of the definition, which each worker holds on the heap. A jar that an early revision stored without a copy name is read whole.

**Cost.** A coordinator needs 1.25 GiB of heap for the largest jar.

**Tests.** `JarJobLoaderTest.fetchesLargeJarInPartsFromItsIntactCopy` and `JobEnvironmentTest.refusesJarThatTheCoordinatorsHeapCannotHold`.
