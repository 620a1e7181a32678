# The objects of failed attempts filled the snapshot store

**Found by** an independent test at the limits: `limits/leftovers-fill-store`.

**How it showed.** A worker was killed four times during a checkpoint of 100 MB. The fifth attempt waited for ever in a store of 250 MiB.

**Cause.** Garbage was only what is named for a checkpoint up to the published one, and sweeps followed publications. So the space returned only after a checkpoint that needed it.

**Fix.** A job whose output is checked is swept on its schedule, also without a publication. A sweep deletes what ended attempts have written for checkpoints after the saved one, whose numbers are never used again.

A [copy of the metadata](cold-starts.md) would take its original's newer checkpoints for such objects. So each cold start draws a start id, which is in the names of its attempts' objects, and only those with the record's id are deleted. A self-contained directory keeps its id.
A ZooKeeper that has lost writes keeps the id too, and the output check skips a sink that is down. So nothing is deleted this way while the store has a manifest beyond the record (`LeftoverTest`).

**Rejected.** Keeping only what precedes a stored manifest: a running original has none yet for the checkpoint in flight.

**Cost.** Names have up to 9 more characters. The space returns 15 s after a recovery, with its first sweep. A job that publishes nothing is listed on the same schedule as one that does.

**Tests.** `BacklogTest.deletesLeftoversOfFailedAttemptsWithoutPublication`, and `ColdStartTest.copyKeepsWhatTheOriginalHasWrittenSince`.

## Still open

What an attempt wrote before a cold start is deleted only after a publication, because it cannot be told from the checkpoint that an original is writing. Expected failure: `limits/leftovers-of-cold-starts-fill-store`.
