# Review of the tests that changed after 6e56040

A developer who wrote none of the changes read those to existing tests, mutations and checkers, up to 9fa36ee. None is looser without a fix that makes the old expectation wrong.
`bug-K30-*.md` cover the changes before 6e56040.

| Test | Change | Verdict |
| --- | --- | --- |
| `ScriptedFaultTest`, `RequestOutageTest`, `StoreCostTest`, the verifier | Restarts removed, lower bounds, more checks | Stricter |
| `KafkaInputOptionsTest`, `NonDecreasingClockTest` | The tests of the tombstone window are deleted | The window is gone. Its replacement asserts [the reread](bug-K2-retention-lowered-and-raised.md) for both readers |
| `KafkaInputOptionsTest`, `MeterEndToEndTest` | `schema-ids` | [Now required](bug-K1-other-protobuf-type.md); same assertions |
| `ClockGuardTest`, `ClockModelTest` | Three examples have another record | They began with a stray first record, whose halt has its own examples; same limits |
| The simulator's `Operator` | Accepts a stray first record | A new halt; same expected rows. The simulator does not cover its rejection |
| `FileTableTest` | A null field no longer deletes | The old expectation was [a bug](bug-json-null-field-deletes-row.md), and its input has its own test |
| `FileMemoryTest` | Copies instead of links | Such links are now refused; same sizes and limit |
| `EventTimeUpgradeTest` | A second definition reorders the sources | Same refusal. The order within one definition [no longer matters](bug-graph-order-differs-between-workers.md) |
| `KafkaSourceFaultTest` | Reads one record instead of all | As strict: no record may precede the halt |
| `JarJobLoaderTest`, `PostgresSinkTest` | Keeps its classes; the timeout moved | Same counts, and the same second |
| `MeterRandomInputTest` | Two files are removed before the comparison | They now [halt the job](bug-tsv-quote-merges-rows.md). The test asserts that message for exactly these two; same seed and minimum counts. The verifier no longer sees them |
| `HeldWatermarkTest` | A job without event time is healthy | The old expectation was a false message; still an exact text |
| `DataLossTest`, `RatingRun` | The test's producer has one request in flight | Same records and faults. `RatingRun` now also checks each write |
| Ten mutations | Follow the changed code | Same bugs; `spilled-output-reordered` reorders at another site. All patches applied at e2ec1a5, and were not run |
| All others | Added cases, moved helpers, changed signatures | Same assertions |

## Adapted reproductions

The reviewer wrote these, and changed no verdict. Each fails at 6e56040, and passes at e2ec1a5, as does its control.

| Reproduction | Adaptation | 6e56040 | Now |
| --- | --- | --- | --- |
| `K4-lost-marker-then-retention` | The power loss takes only batches beyond the broker's recovery point | 161 of 200 rows | 200 |
| `K4-rows-lost-with-commit-record` | The same | 200 rows for 100 | 100 |
| `K1-other-protobuf-type` | `schema-ids=1`, except at 6e56040, which lacks the option | 115100 for 100 | Halts at the other type |
