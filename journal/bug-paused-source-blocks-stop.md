# weir stop still hangs in a Kafka outage, if the drift limit had paused a live source

**Found by** the independent test of the fix named below.

**Promise.** O1, and docs/architecture.md:188: records that a reader's end offsets covered within 7 s of a check need no other check. C7 allows a wait, so this is minor.

**Trigger.** Live orders are paused for a backlog of payments. Three orders arrive, and the broker is killed 2 s later. All fetched records are processed, and then `weir stop` runs.

**Effect.** No checkpoint is saved after the orders are read, and the stop has not returned after 25 s.

**Cause.** `WatermarkAdvanceTracker.recordAdvance` (line 33) samples end offsets only at an advance. The paused task first sees the changed end long after its reader did.

**6e56040** passes, as does `--control`.

**Open. Untried:** Sample also in `findAdvanceNanos`, which runs at each barrier, or in `SourceTask.runStep`.

**Test.** The expected failure `kafka/paused-source-blocks-stop`.
