# A sink with new options or column types was not checked

**Found by** an independent test of sinks.

**How it showed.** `writers=8` was accepted, and halted all sinks (`sinks/changed-sink-options-skip-upgrade-check`). A lagging sink could get staged strings for a column that had become an `Instant`.

**Cause.** Of several sinks, one with an equal location counted as unchanged, and a location has no options.

**Fix.** A sink is unchanged only if all flags that it reads are. The manifest lists its `Instant` columns. A sink that is behind keeps its shard counts.

**Cost.** Changing an option needs that sink to be up.

**Test.** `ResumeCheckTest.checksNewOptionsOfOneOfSeveralSinks`, `ChangedSinkTest`.
