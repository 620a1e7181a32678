# An upgrade exits with 0 and gives the job's heap to a waiting job

**Found by** the independent test of the fix named below.

**Promise.** docs/deployment.md: "A drain or an upgrade that would cause this wait is refused. A job that recovers keeps its share of the heap against new and waiting jobs." Only the journal says that jobs with priority have no order.

**Trigger.** Two jobs run on two workers, and one worker is lost. One job recovers, and the other waits for heap. The running one is upgraded, with an unchanged size.

**Effect.** The upgrade exits with 0, the other job starts, and the upgraded one waits. It is a race: it took 1, 2 and 10 upgrades in three runs, and a run of 3 passed. The script tries 20.

**Cause.** `JobController.startPreparation` releases the heap, and `PlacementPolicy.computeAvailableBytes` (line 227) ignores reservations for recoveries if the caller has priority itself.

**6e56040** has no heap limit; it was not run.

**Open. Untried:** Keep the reservation on each worker through a planned restart or a preparation.

**Test.** The expected failure `stores/upgrade-loses-heap-to-waiting-job`.
