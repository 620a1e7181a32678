# An upgrade that one worker could not load halted the job

**Found by** the independent test of stores and operations.

**Symptom.** With workers of 512 MiB and 128 MiB, an upgrade to a parameter table of 200,000 rows exited with 0. The job then halted at [the limit](bug-large-parameter-file-fills-heap.md) of the smaller heap.

**Cause.** Only one worker checked the upgrade. `Preloader` reported a failed load on any other as done.

**Fix.** A heartbeat names the load failures that would halt a job, and `Upgrade` refuses if a worker that may get tasks has one. Those are the attempt's workers, or all usable ones if the new parallelism exceeds their count. The load gets the saved parameter names, so it builds the graph as a deployment does. An I/O failure still counts as done.

**Cost.** An upgrade that has tasks for more workers waits for their loads too, while the old version runs. A smaller worker that gets tasks only later still halts the job.

**Tests.** `ParameterLimitTest.refusesUpgradeThatOnlyTheCheckingWorkerCanLoad`.
