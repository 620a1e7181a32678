# Workers kept the files of ended jobs on the heap

**Found by** the independent test of long runs.

**Symptom.** A worker without tasks ran out of memory after some 26 jobs with a file of 8 MB.

**Cause.** Each worker cached the definition, and only the workers of the last attempt of a finished or cancelled job were told to drop it.

**Fix.** Every 4 s the leader names the jobs that are active or being prepared (`Command.RetainJobs`), and workers release all others. A single message at the end would miss disconnected workers and loads that finish late.

**Cost.** One small message to each worker every 4 s. A job that was stopped for longer loads its classes again.

**Tests.** `JobVersionTest.releasesTheCodeOfReplacedVersionsAndEndedJobsOnAllWorkers`.
