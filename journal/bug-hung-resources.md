# A hung or missing resource on one worker stopped the job

**Found by** independent tests of the stores, and a check of recorded requests.

**How it showed.**

| Case | Effect |
| --- | --- |
| `stores/hung-output-mount-keeps-publisher`, `hung-input-mount-keeps-tasks`, `hung-cache-disk-blocks-restore` | No output until the worker was killed |
| `stores/unmounted-output-halts-job`, `unmounted-input-halts-job` | The job halted, although the other worker had the directory |
| `record/dead-sink-keeps-cut-off-worker` | Beside a dead sink, a worker that was cut off from the input kept its task |
| `stores/exclusion-for-one-job-blocks-another` | The only worker that reached a job's sink was excluded for another job |
| `stores/leader-with-only-impaired-worker-keeps-term` | The leader kept its term, although only the standby reached a healthy worker |

**Cause.** Only a failure made a suspect, and a hung call never fails. A probe passed only if all servers did, so one dead server left no control. A missing file was taken for a fact about the job, and an exclusion for one about the cluster.

**Fix.** Each server of a job is probed and judged on its own: the stores, the local disk, each source and each sink (`ServerSupervisor`, `ServerComparison`). The tasks move if another worker passes what the suspect fails, and lacks nothing as important. A worker becomes a suspect in three ways:

- It reports a failure or an outage, as before.
- A step has made no progress for 5 s, and the worker's own probe of a server of that step is silent for 5 s more (`CallMonitor`). The status then names the server. Nothing is aborted.
- A fatal failure has a `FileSystemException` as its cause. One round with three other workers decides between an exclusion and the halt (`LocalFailureCheck`). The directory sink no longer creates its staging directory below a bare mount point.

A job prefers a worker that another job has excluded to one that it has excluded itself. A leader that reaches the snapshot store, while every job waits 30 s for a worker that does not, yields if a worker keeps reporting it as unreachable.

| Rejected | Why |
| --- | --- |
| Every silent step makes a suspect | A long write then [races its probes for a connection](bug-probes-exceed-postgres-connection-limit.md), or [queues them on its link](bug-saturated-link-excludes-healthy-writer.md). A probe that fails quickly is therefore a response, and each chunk that a sink takes is progress |
| One outstanding probe for each server | After an outage for all, a worker whose probe still waits for its timeout would fail rounds that another passes |
| Excluding each worker in turn for a missing directory | A deleted input would cost one restart for each worker |
| Yielding on any report of the term | A short cut of an hour ago would change the leader in an outage of the store for all workers |

**Wrong guess.** The check of a local failure first skipped the sinks with an outage. The bare mount point had just caused one.
The first version also took a silent discovery of partitions for an unreachable source, which restarted a job whose discovery was only slow, and a failed early opening for the answer to the transaction behind it.

**Cost.** A hung server holds up to 64 threads of a worker for each job. A sink that is down is probed every 4 s by up to four workers, now also in a job with several sinks. A halt for a file can come up to 16 s later while another server is silent.
A commit of over 20 s that saturates its link, so that probes time out, can cost a recovery; the threshold then doubles.

**Not covered.** A preparation that misses an input path is repeated on a second worker, but one that sees a bare mount point for the output is refused. With its input down for all, a job whose workers all read that input has no control for a second fault.

**Tests.** `HungResourceTest`, `SeveralSinksTest.movesTaskOffWorkerThatIsCutOffFromInputWhileOneSinkIsDown` and `movesTasksToIdleWorkerThatAloneReachesOneSink`, `DirectorySinkTest.writesNothingBelowBareMountPoint`.
The scripts `stores/hung-output-mount-keeps-publisher` and `stores/hung-cache-disk-blocks-restore` hang real mounts. They passed with their limit of 30 s, and as regular tests allow 120 s for a loaded machine.
