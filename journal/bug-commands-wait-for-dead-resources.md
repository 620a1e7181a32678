# Commands waited for a dead resource, or stopped the output

**Found by** independent tests of the sinks, of the commands and of recorded requests.

| Case | Cause | Fix |
| --- | --- | --- |
| `record/savepoint-hangs-while-sink-down` | Only the wait for the publication had a timeout, and the checkpoint was never triggered | The wait for the save is refused after 30 s of an outage of a sink, a [silent server](bug-hung-resources.md) or missing workers |
| `sinks/upgrade-of-silent-sink-stops-other-sinks` | A sink without a failure passed as available, so the sources stopped at the savepoint | Each changed sink first publishes a new checkpoint, while the others continue. The pause is then limited to 30 s plus twice the time of that flush |
| An upgrade while the only sink is down (a reading of the code) | The timeout applied only to jobs with several sinks | It is refused after 30 s |
| `control/upgrade-beyond-workers-stops-output` | Only the previous `--min-workers` was checked | The savepoint waits until the new version has its workers, and is refused after 30 s |

A backup whose target or input hung (a reading of the code) never answered, nor did later ones to that target. They are now refused after 5 minutes without progress.
The hung call cannot be aborted, so that backup may still complete, and a mount that never returns needs a restart of the process.

**Cost.** An upgrade that changes one of several sinks takes one more checkpoint. An upgrade of a job with one sink no longer outlasts an outage of over 30 s.

**Regression.** An independent test of this fix found that the flush waited for a checkpoint that a full backlog withholds, so a dead sink could no longer be dropped (`upgrade-hangs-beside-full-backlog`). The changed sinks then only publish what is saved (`SeveralSinksTest.dropsSinkThatIsDownWithAFullBacklog`).

That test also saw an upgrade refused as "not running" while a finished job waited for a dead sink. The refusal now names the way out, a cancel and a resume (`advisesCancelAndResumeForUpgradeAfterTheLastCheckpoint`).

**Unchanged.** A stop waits for all sinks, as documented. A rescale of a job whose only sink is down is applied, and returns when the sink does.

**Replaced test.** `HeapReservationTest.acceptsUpgradeThatLacksWorkersButNoHeap` required the acceptance that stopped the output. Its successor requires the refusal, and still that heap is not blamed.

**Tests.** `HungResourceTest.refusesSavepointAndUpgradeWhileTheOnlySinkIsDown`, `SeveralSinksTest.refusesRemovalOfSilentSinkWithoutPausingOthers`, `BackupTest.refusesRequestsForTheTargetOfAHungBackupUntilItEnds`, `WaitingJobUpgradeTest.refusesUpgradeThatNeedsMoreWorkersThanTheClusterHas`.
