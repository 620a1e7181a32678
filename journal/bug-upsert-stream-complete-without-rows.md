# An upsert stream was complete, and lacked rows or kept old ones

**Found by** an independent test of defaults, an independent test of operators and an independent test of sinks.

**How it showed.** A new output or a renamed stream lacked the saved keys (`defaults/new-output-complete-without-saved-rows`, `operators/renamed-upsert-stream-lacks-saved-keys`). A returning stream kept deleted rows (`sinks/removed-upsert-stream-returns-with-old-rows`, `operators/readded-change-stream-keeps-deleted-rows`). So did a changed key or a replaced function under one name.

**Cause.** Only a move between two sinks counted as a change, and a function without `processSavedKey` counted as scanned.

**Fix.** One classification, `UpsertUpgrade`. See [the rules](admission-of-saved-state.md).

**Cost.** A job whose upserts come from a window, a join or `groupUntil` needs `--drop-saved stream:NAME` to start from a savepoint or a backup.

**Test.** `CompleteUpsertTest`.
