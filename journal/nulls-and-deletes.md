# Nulls and deletes in output

Rows pass through the upsert shuffle, the upsert table, combined checkpoints and each sink's chunks. All of those hold plain values, and the meter job's cost depends on them.

| Option | Outcome |
| --- | --- |
| New kinds of `Column`, or boxed getters | Not built: each switch in a user's sink breaks, and each value is tested or boxed |
| A null bitmap and a row kind in each format | Not built: every stored row changes |
| **Boolean flag columns beside the values** | Chosen. A stream without flags keeps its bytes, and a delete is an upsert, so "the last row stands" needs no change |

A getter returns a placeholder for a null, which an older sink would write as a value. A sink must therefore declare its support.

CPU ns for each billing row, best of 15 in each of three alternating processes on a loaded machine, before and after: 355, 418, 406 and 434, 337, 381 to Kafka batches; 178, 207, 195 and 201, 177, 198 to JSON Lines.
Streams with flags use Kafka's general compressor instead of the direct LZ4 encoder; their speed was not measured.

A Kafka record's key is only the first key column, so a tombstone of a longer key would delete other rows too. Such a delete is a JSON row instead.
Recovery's count of distinct keys assumes that compaction removes a record only for a later one. Tombstones expire without one, so they do not count.
