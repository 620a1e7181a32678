# A copy by job id made the original impossible to resume

**Found by** an independent test of the commands.

**How it showed.** `control/copy-by-id-prevents-resume`.

**Cause.** The check of the old output published a lagging sink's backlog, and the job's record did not learn of it.

**Fix.** If this cluster has the job, and it has several sinks and unpublished output, the copy is refused before anything is published.

**Cost.** The operator resumes and stops the job first.

**Test.** `BacklogRepairTest.refusesRepairOfAJobThatThisClusterCanStillResume`.
