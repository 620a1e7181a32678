# Workers that declared one graph in different orders exchanged records between the wrong functions

**Found by** the independent test of files and the job API.

**Symptom.** A job declared its functions in a loop over a `Set.of`. On four workers it finished with exit code 0, and had summed taxes as sales.

**Cause.** Stages, sources and the tables of a function were numbered in the order of their declarations. Workers address them by number, and no worker compared its graph with another.

**Fix.** The numbers no longer depend on that order. `ExecutionPlan` takes the sources in the order of the manifest, and the functions by depth and name. `TablePartitioning` sorts a function's tables by name.
The preparation stores one line for each node in the manifest. A worker whose lines or parameters differ halts the job before it restores a task (`DefinitionCheck`).

Sorting all nodes was rejected, because the order of stateless branches decides the order of their records in a union.
A first version kept the saved order of the sources whenever the definition was unchanged. A built-in job can gain a source without a new definition, so that now also needs an unchanged graph.
A job with an older manifest gets the canonical numbers at once, and the comparison at its next resume or upgrade. What a function itself reads from its worker's environment cannot be compared.

**Cost.** Manifest version 5. The status lists the stages in the canonical order: tables, streams, functions.

**Tests.** `JobVersionTest.runsOneGraphWhateverTheOrderOfItsDeclarations`, `haltsIfAWorkerBuildsAnotherGraph` and `haltsIfAWorkerHasAnotherDefaultOfAParameter`.
`EventTimeUpgradeTest.refusesAnotherFirstSource` reordered the sources of one definition, which is now accepted; it submits a second definition instead.
