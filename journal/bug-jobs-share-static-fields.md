# Jobs from one jar shared their static fields

**Found by** the independent test of files and the job API.

**Symptom.** A job kept a parameter in a static field. After a second submission of the jar, or a refused upgrade, it charged the other rate.

**Cause.** A worker had one class loader for each jar.

**Fix.** `JobCatalog` has one for each definition of each job. A probe or a preload builds the graph with the saved parameter names of the last attempt, so it cannot assign another default either. [The loaders are released](bug-K21-class-loader-for-each-jar.md).

**Cost.** Each job, and each upgrade of a flag, loads and compiles the classes of its jar again. A recovery does not.

**Tests.** `JobEnvironmentTest.givesEachJobItsOwnClassesAndFlags`.
