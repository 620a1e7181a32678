# The collector deleted the only intact copy of a used jar or definition

**Found by** the independent test of the fixes. No release had it.

**How it showed.** A jar had two old copies, and the later one was damaged. After a collection, the job halted with "Cannot load the job".

**Cause.** `JarStore` kept the latest copy without checking its digest. `DefinitionCollector` had the same fault: for a savepoint, it kept a damaged copy and deleted the later one that had repaired it.

**Fix.** Of a used jar, only the copies before the last intact one are deleted. All copies of a definition stay while one of them is needed.

**Cost.** A collection reads a used jar that has several old copies. Damaged and duplicate copies may stay while their jar or definition is needed.

**Tests.** `JarStoreTest.keepsTheIntactCopyOfAUsedJar` and `ReplacedJarTest`.
