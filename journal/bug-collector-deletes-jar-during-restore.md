# A leader deleted a job's jar during a restore of the store

**Found by** the independent test of the operator's tools.

**How it showed.** The store was restored in name order, and a coordinator started between `jars/` and `jobs/`. It deleted the jar, and the resume exited with 3. 6e56040 collects no jars.

**Cause.** A jar counted as unused if no listed definition named it.

**Fix.** The collection first reads the definition that each job's record names, and fails if one is missing.

**Cost.** No jar is deleted while any job's definition is missing.

**Test.** `JarStoreTest.keepsAllJarsWhileADefinitionIsMissing`.
