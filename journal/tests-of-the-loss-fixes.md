# Independent tests of the fixes for lost data and wrong answers

Six tests checked the fixes made after 0b59c3e9, and had 37 finds.

| The test of | Ran | Found |
| --- | --- | --- |
| Backups and imports | Damage to each kind of backup object, 16 imports, earlier releases' state, 15,000 odd heartbeats | 8, of which 5 regressions. A backup was confirmed below an unmounted target |
| Kafka input | Killed and frozen brokers, interleaved transactions, followers, two fault seeds | 5 regressions. One input's outage stopped another's output |
| Saved state | Jobs of three earlier releases, omitted flags | 7, of which 5 at least partly regressions. An omitted `--jar` restored the built-in code |
| Sinks and schemas | PostgreSQL, Iceberg, Avro, real Debezium | 9, of which 7 regressions, mostly false halts. A checkpoint was confirmed that no standby had |
| Erasure and security | 34 erasures beside a twin job, 45 faults with 6,396 reads, the viewer's status | 4: one false refusal, and three copies that an erasure did not list |
| Later corrections | Asynchronous bursts, admission rules | 4, all in admission. `?format=json` hid an omitted parameter |

Some fixes were only read, among them cluster ids, mirror fingerprints, the dashboard token and the sinks' lag.

## Replaced tests

Those tests and a final review read each change. All are at least as strict, but for these.

| Test | Change | Verdict |
| --- | --- | --- |
| `AddedPartitionTest` | Expects less output in an outage | Decided, but it hid two regressions, which now have tests |
| `JobPreparerTest` | Passes `divisor=1` | Decided; no longer shows that an omitted flag equals its default |
| `RereadScheduleTest`, `IncrementalVerificationTest` | Deleted; moved from savepoints to upgrades | Decided: a confirmation reads every table |
| `ErasureGateTest` | Rewritten | Decided. Open transactions moved to `KafkaSourceTest`; ends that precede the command have no test in this class |
| `FileMisreadTest` | Expects a halt, and data with the flag | Decided; its check of the cells was restored |
| `OperationsDrill` | Expects the erased meter's mark and timer | Decided; its check of other keys was restored |
| `AddedSinkScanTest` | Expects exact rows instead of a halt | Decided; no longer resumes a halted job with corrected code |
| `DebeziumFormatsTest` | A delete of key 0 is marked, not rejected | Decided; `ChangeStreamTest` expects the halt only if that key never had a row |
| `JobDeletionTest` | Its new test of a shared import also accepts "not known yet" | Weaker: only a fork's status must name the import |
| `PostgresValuesTest`, `CommitContract`, `MeterRulesTest`, `SideOutputTest` | Expect the new behavior | Decided |

The final review found `ContinuedStateTest`, `SavedStateAdmissionTest`, `ParameterFingerprintTest`, `EntryJsonTest`, `CaughtFailureTest` and `FencedBrokerInputTest` stricter. `StatusTest` expects reworded advice. `BurstJob` adds its function's key to the upsert key, so its rows stay unshuffled. `files/table-load-prevents-rollback` adds `--unset faulty`, because an omitted flag now keeps its value. These three are as strict.

## Adapted cases

| Case | Adds | Why |
| --- | --- | --- |
| `operators/bounded-change-stream-stays-finished` | `--unset bounded --functions-unchanged` to the upgrade | An omitted flag keeps its value, and a change stream's changed parameter needs the declaration. Stricter: a refusal now fails |
| `operators/readded-change-stream-keeps-deleted-rows` | `--unset customers` to the rollback | An omitted flag keeps its value |
| `backup/erase-omits-running-backup` | `--drop-saved stream:totals` to the restore | Incomplete upsert output is refused unless it is named |
| `sinks/upgrade-of-silent-sink-stops-other-sinks` | `--drop-saved stream:latest` to the upgrade | That refusal came before the silent sink was reached |
| `backup/erase-precedes-sorted-input` | `--allow-earlier-input` to the control's erasure | A sort precedes the function in the control too |
| `defaults/group-start-change-restarts-total` | `--functions-unchanged` to the control's upgrade | A rebuilt jar counts as a new one |

No check of rows or keys changed. The last two controls now differ from their cases by a flag as well as the trigger, so they do not show that the refusal detects the trigger: it covers every such graph or new jar.
