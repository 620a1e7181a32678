# Cold starts, and copies of the metadata

**Problem.** A copy of ZooKeeper's data deleted the checkpoint that [its original needs](bug-copy-on-another-machine.md), and two copies [each won a sink](bug-copies-each-win-a-sink.md).
A start on an exact copy reads the same bytes as a restart, so no program can tell them apart, and a restart must need no operator.

**What can be known.** A copy has no running process. Each worker reports the first term that it has heard, and the record has the term of the job's latest attempt.
If no worker is that old, the attempt is a *cold start*, and may be a copy's. A failover or a rolling restart never is one. Each `weir run` is.

| Option | Result |
| --- | --- |
| A random start id in object names; collect only one's own until a flag declares the only copy | Rejected by reasoning: without the flag each cold start leaks a whole state for good, so a restart would need an operator |
| Refuse other ZooKeeper addresses | Rejected: it misses a copy with the same addresses, and stops a valid move |
| Keep all savepoints too | Rejected: for days after a restart, no deletion would free space |
| **Keep the last checkpoint for three days** | Chosen. At most three are kept. An erasure, a deletion of the job or damage releases them |
| Order the sinks after each change of leader | Rejected: a failover beside a dead first sink would stop all output |
| **Order them after a cold start** | Chosen. The others publish nothing until the first has a checkpoint of this start |

**Wrong guesses.** Letting the other sinks publish their old backlog seemed harmless, but a sink beyond the other copy's recorded range halts that copy.
One checkpoint beyond a full backlog, to give the first sink something new, broke the limit of the backlog in simulator seed 3000000008. With a full backlog, the other sinks now catch up first.
A test of the fix found that a dead first sink could no longer be dropped, because the upgrade waited for a deferred sink. A sink that an upgrade changes now publishes at once.

**Cost.** For three days after a cold start, the store also holds what has since been replaced of that checkpoint, even if it was a savepoint that is deleted.
A cluster directory that has both stores, and `weir run`, keep nothing.

**Tests.** `ColdStartTest`, and `stores/copied-zookeeper-shares-store`, which was deleted as undecidable and now passes.

## A first sink that is down

Two copies that each reach another sink share nothing else that could decide between them, so no timeout is safe, and the wait stays the default. Before, only dropping that sink ended it.
`--drop-saved copy:others` now declares the missing fact for one start (`ColdStartTest.secondSinkContinuesAfterAColdStartOnceTheOnlyCopyIsDeclared`), and the status names it. A coordinator's flag was rejected, because a copy of a cluster has its flags too.

## Still open

- A copy that is told to delete the job or an older savepoint, erases a key, or runs for over three days, deletes the original's objects. So does one that runs beside its original with a copy of the output.
  After a restart the same steps must delete, or the store grows without a bound. Expected failure: `stores/copied-zookeeper-deletes-job`.
- Copies can still each win a sink if the original never stopped, or if one begins with a full backlog or has a sink upgraded, and each reaches only the sink that it wins.

## A restore cannot fence the first site

`weir restore` exists for a first site that is lost or cut off, and the two share only the backup's store. A lost site and a cut-off one look alike from there.
A lease in that store would stop production whenever the second site is down, or a restore is rehearsed. The restored job has a new output, so neither writes to the other's.
The rows that the first site appended after the backup are in no store of the second. They can now be [separated exactly](bug-combined-commit-spans-backup.md), by `weir_checkpoint`.
Expected failure: `stores/restore-beside-running-first-site`.
