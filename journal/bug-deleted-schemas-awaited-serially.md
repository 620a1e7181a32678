# Each deleted listed schema adds 15 s to the wait

**Found by** the independent test of the fix named below.

**Promise.** B5, and the journal's cost of 15 s. Minor: the rows are right.

**Trigger.** Several ids of `schema-ids` are deleted and in `invalid-schema-ids`, and a value has an unlisted version or a union. Two ids block the partition for 31 s; with three, the run takes 49 s. Meanwhile the status advises `invalid-schema-ids`, which has these ids already.

**Cause.** `AvroFormatSelector.listVersionIds` (AvroFormatSelector.java:90-92, fa82480a) throws at the first pending id, so the next lookup starts only when that id counts as absent.

**6e56040** has no `schema-ids`.

**Open. Untried:** Start the lookups of all listed ids before awaiting one.

**Test.** The expected failure `kafka/deleted-schemas-awaited-serially`.
