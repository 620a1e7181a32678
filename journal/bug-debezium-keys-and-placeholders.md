# Debezium's keys and placeholders were misread

**Found by** an independent test of reports.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `reports/debezium-avro-key-column-ignored`: one row of three | Only JSON keys were checked for further columns | Every format lists its unknown fields |
| `reports/debezium-float-array-placeholder`: 28 numbers replaced 2,000 samples | Elements were compared as integer text, and nested records not at all | Numbers are compared by value, at any depth |
| A delete removed the key 0 and kept its row | Debezium writes zeros for a key outside the replica identity | The job halts at a `d` event whose key is all zeros, beside other values, if that key has never had a row |
| `reports/debezium-keyless-tombstone-halts` | Each tombstone needed a key | A table skips one that has none |
| A table with `id` and `_id` was refused | The images were searched for the key's name alone | The row's similar names are matched too |

**First attempts.** Rejecting every such event halted at the delete of a real key 0. So did requiring other values in `before`: an independent retest showed that Debezium fills it with defaults and epochs.
The next version took any entry of the key as a row that it had had. An independent test of reports showed that a tombstone, which outlives its `d` event, then disabled the check (`tombstone-disables-zero-key-check`). Such a tombstone now marks its entry, in 2 more bytes. Marking the deletions of rows instead halted a repeated delete over the entry of an earlier release.

**Cost.** A false halt if compaction has removed the row of a real key 0, and kept its `d` event.

**Not fixed.** A table that has a real key 0, or a composite key of which only some columns are outside the replica identity (`files/debezium-partial-replica-identity`).

**Test.** `DebeziumFormatsTest`, `ChangeStreamTest.skipsTombstoneWithoutKey`, `haltsAtDeleteOfKeyZeroOnlyIfItNeverHadRow`.
