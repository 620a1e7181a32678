# A jar's JDBC driver was lost after a resume

**Found by** the independent test of upgrades; a regression of [the class loader for each job](bug-jobs-share-static-fields.md).

**Symptom.** A job called `DriverManager.getConnection` for a driver in its jar. After a resume that loaded its classes again, or in a second job, it got "No suitable driver".

**Cause.** `DriverManager` looks for drivers once in a process, and shows a caller only those of its own class loader. It also kept each loader that had registered one.

**Fix.** `JarDrivers` registers the drivers that a jar lists for each new loader, and deregisters all drivers of a loader when its scope is closed.
`JobCatalog` closes a scope when it has evicted the definition and no attempt, preparation or probe has a lease on it.

**Considered.** Closing at the eviction alone would take the driver from a running job, because the check of an old output evicts that job's definitions.

**Not covered.** A cancelled task cannot open a new connection once its scope is closed. A thread that a driver starts and never ends keeps its loader.

**Cost.** A jar's drivers are initialized even if the job does not use them.

**Tests.** `JobEnvironmentTest.findsTheJarsJdbcDriverAfterEachResumeAndReleasesEarlierClasses` and `JobCatalogTest`.
