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

## After 9fa36ee

Another developer who wrote none of the changes read those up to efad5ac. One test was removed without cause, and is restored.

| Test | Change | Verdict |
| --- | --- | --- |
| The expected failure `files/replaced-jar-stays-in-store` | Deleted with its fix | **Restored**: it [still fails](bug-K21-replaced-jar-stays-in-store.md). It now checks the same limit after each of five runs |
| The expected failures `large-parameter-file-fills-heap`, `damaged-table-in-savepoint`, `other-json-type-is-decoded` | Deleted with their fixes | The first two were run unchanged, and pass. `KafkaInputOptionsTest` asserts the halt of the third |
| `JarJobLoaderTest.givesTheEnginesClientsTheirOwnClasses` | Replaced | Stricter. The old test required [a bug](bug-own-kafka-client-gets-engine-classes.md). The new one asserts the engine's class through `createClient` and Kafka's own lookup, the jar's class otherwise, and the restored loader |
| `PublicationEvidenceTest` | The halt has rows of one key; the foreign producer overwrites each key | [Justified](bug-K23-compaction-after-administrator-abort.md): Weir writes no tombstones, so compaction needs a later record for each key. Same assertions, and the former setup must now publish exactly |
| `RestartPolicyTest` | An advance of the offsets can pass a failure without a record | The old expectation was [a bug](bug-transient-callback-halts-busy-job.md). It remains for a stalled partition |
| `ContinuationTest` | The job waits for a second worker | Removes a race with the first checkpoint; same assertion |
| `KafkaInputOptionsTest`, `FramingTest` | Avro has `schema-ids` | Same assertions; the halt without it has its own test |
| `KafkaTableReaderTest`, `FencedBrokerInputTest` | The new position format | Same counts; the check of an invalid value is stricter |
| The verifier's `ClockModel` | Compares no first record with one that a range rejects | The old check was [a bug](bug-range-rejection-blames-first-record.md). It still applies to the next record |
| `weir chaos`, `ServerProcess.pause`, `PublicationRuleTest` | A skipped fault fails; a pause awaits its signal; one more invariant | Stricter |
| The fixtures in `formats/current` | Written again | `manifest-4` has the six archives of 6e56040, byte for byte |
| Seven mutations | Follow the changed code | Same bugs, and the simulator detected each at seeds that pass without a patch. All 45 patches apply and compile at efad5ac; the other 38 were not run |
| All others | Added cases, moved helpers, changed signatures | Same assertions, limits and seeds |

## After f6a63a5b

A third developer who wrote none of the changes read those up to 32b2d244, and ran only the checker. No expected failure was changed or deleted.

| Test | Change | Verdict |
| --- | --- | --- |
| `deploy/check/checker.py` | Takes a gap in the confirmed offsets for a first copy of the next sends | [Justified](bug-check-producer-repeats-batch.md). It infers the gap's content, but still requires the exact rows of every offset. The job `fixed` of the recorded run passes, and fails with each of six falsifications: a longer gap, a shorter gap, other content in the gap, a repeated offset, and a removed send near the start or the end |
| `FramingTest.decidesOnEachBranchOfUnion` | Without `schema-ids`, an invalid type with the job's type name halts the job instead of being rejected | [Justified](bug-invalid-schema-id-rejects-union-branch.md), as a recorded cost of the fix. The outcome is still exact, the branch is never decoded, and a new row asserts the rejection with `schema-ids` |
| `StoreModelTest` | Four seeds run in parallel | As strict: same seeds, checkpoint counts, assertions and timeout. Each seed has its own simulation and directory |
| `ReplacedJarTest` | A definition is damaged and has a repaired copy before the restart | Same assertions, and the copy must remain |
| `JobPreparerTest`, `SavedClocksTest`, `SavedStateTest` | Helpers have a new setting, or were extracted | The defaults keep the former behavior; same assertions |
| The mutations | None | All 45 patches apply at 32b2d244, and were not run |
| All others | Added cases | Same assertions, limits and seeds |

## Adapted reproductions

The second reviewer wrote these. Each fails at 6e56040, and passes at 71d173f, as does its control. Each passed again at efad5ac. At 6e56040, which lacks `schema-ids`, they omit that option.

| Reproduction | Adaptation | 6e56040 | Now |
| --- | --- | --- | --- |
| `K4-lost-marker-then-retention` | The power loss takes only output batches beyond the broker's recovery point. It still takes the commit decision | 161 of 200 rows | 200 |
| `K4-rows-lost-with-commit-record` | The same | 200 rows for 100 | 100 |
| `K1-other-protobuf-type` | `schema-ids=1`. A halt counts only if it names the other type's id and offset | 115100 for 100 | Halts at the other type |
| `halted-table-cannot-change-topic` | `schema-ids=1` | The upgrade is refused | Both rows |
| `avro-decimal-not-a-double` | `schema-ids=1`, because the record's name is not that of the job's class | Halts | 125.94 |
| `avro-decimal-read-as-text` | `schema-ids=1,2,3`, likewise. A halt at a schema id, with which the original passes while its control fails, does not count | 12 for 125.94 | Halts at the decimal type |

`worker-cut-from-registry-keeps-tasks`, `table-ignores-key-format` and `mapper-catch-rejects-valid-avro` pass unchanged, as do their controls.

## Changes after 3e8b64ca

The independent test of each fix also read its test changes.

| Change | Result |
| --- | --- |
| `JobPreparerTest` has a source with event time | Its earlier tests fail for the same of 8 mutants |
| `FramingTest` no longer takes one 404 as an id's absence | Intended. No test let a nonzero absence time expire, so `countsAbsenceFromTheLastOtherFailure` was added |
| `StatusTest` required "backlog" behind a transaction | Wrong, and reversed |
| `JobVersionTest` shares a helper | Equivalent |
| `LostReplyTest` checks request ids instead of contents | Less strict: it lacked the HTTP route, a failover and another request's refusal. Tests for these were added |
| 1b9576d6 deleted a test of concurrent responses from `BatchSizeLimitTest` | Loosened. `staysAtMinimumUntilTheRepeatedTransactionHasEnded` replaces it only during the hold. Outside it, concurrent responses raise the limit eightfold, not twofold as in the undone 52bb3cf3 |
| 366f70dc let `recoversAlthoughEachRowExceedsLimit` skip two transactions, and halved the tries for each case of a property | Loosened, and restored |
| The tests of request ids lacked a job with the requested origin, and a refused first attempt | Less strict, and added. An equal submission to a running job succeeds, as in 6e56040 |
| `ConcurrentChangeTest` no longer expects an upgrade without the flag to read its standard input | Intended, and as strict |
| `StorageChecker` ignores a definition's copy whose deletion was sent before the definition became current | Seed 2166 failed although the submission had stored another copy. The check now requires that copy. Two reviews accepted this |
| `AvroRecordDecoderTest` expected a `Charge` despite a field of `Refund` | Removing it was a loosening. That value is [ambiguous](bug-unread-avro-field-selects-other-record.md), and its test now requires a halt |

## The changes after c57a0cd5

The independent tests of these fixes reviewed their tests too.

| Change | Result |
| --- | --- |
| `RequestIdTest`, `LostReplyTest`, `TransferLimitsTest`, `JarDownloadTest`, `GarbageFinderTest`, `SavedStateTest`, `JobOptionsTest`, `SavedClocksTest`, `StatusTest` | As strict or stricter |
| `LostTableTest` reports a table's stored name instead of its reserved one | Accepted; `GarbageFinderTest` covers the leader's part |
| Regular tests replace seven expected failures of requests, tables and moved clusters | Accepted, although five use no real processes. The review ran six of the scripts again, and they pass |
| `AvroSelectionTest` replaces three tests, and expects a halt in two unions | Less strict: it checked no value and no message. `decodesValuesOfNamedRecordAndNamesItsNullField` restores both |
| `avro-halt-advice-changes-file-records` has no successor with a file source | The advice that it tested is gone |
| `UncachedStateTest` replaces `late-readings-delay-alignment` | An equal bound, but one simulator seed. The script passes on real processes |
| `SlowLinkOutputTest` replaces `small-shards-backlog-never-drains` | Less strict: it wrote one row, so the script is back as a test that must pass. Its proxy also no longer buffers whole requests |
| `StoreSimulation` runs queued merges above roots of 128 KiB | Accepted as slightly narrower, with the same assertions |
| `frozen-store-stops-checkpoints` needs four checkpoints instead of two | At least as strict |
| `small-memory-delays-checkpoint` is a directed scenario instead of three seeds | Covers only due timers. The seeds pass, and no test keeps them, because each change of a message changes their schedules |
| `FileMemoryTest.retainsNoHeaderOfEachFile` no longer needed the release of headers, once they were compressed | Less strict. It now has headers that do not compress |
| `KafkaSourceArgumentsTest` no longer refuses `ID:RECORD` for Avro | Intended. No test has that error for a job without a sealed interface |
| `PendingCreditsTest.forgetsEarlierRate` has 9 records instead of 1 | Intended; it still checks the decay |
| `SnapshotDirectoryTest` puts another cluster's marker at the first former path | Harder. The review missed a move from an absent path, which the test's second move is |
| Three finders' scripts of slow Kafka links became `verify` scripts | Each fails without its fix, and checks its cause, but has about twice the timeout. The backlog's lacks the broker's pause |
| `slow-kafka-link-keeps-tasks` allowed no failed write | Wrong: its control failed. It now allows one within the finder's 70 s. That edit had no review |
| `KafkaInputOptionsTest` expects a halt at an unlisted Avro id | As strict |
| `NullRecordTest` covers the engine's table formats instead of a job's mapper | Less strict; no job reaches those checks. The lost case is [a known issue](bug-null-from-row-format-deletes-row.md) |
| `FileMisreadTest` lacked a header after a footer of text | Less strict. The case is back, unchanged |

## The changes after 66d5fbef

| Change | Result |
| --- | --- |
| `StatusTest`, `SavepointShareTest`, `CsvHeaderRestoreTest`, `FileMisreadTest`, `JobVersionTest`, `DirectorySinkTest`, `JarStoreTest`, `OffsetReporterTest` | As strict or stricter |
| Regular tests replace the scripts of fixed bugs | The reviews ran 21 of those scripts again, and they pass |
| The successors of `timer-halt-leaves-output-unpublished`, `paused-source-blocks-stop` and `old-job-halts-at-added-file` | Less strict, so the scripts are back as tests that must pass |
| The successors of `raised-delay-serializes-replay`, `old-job-searches-partitions-serially` and `sparse-csv-rows-stall-reads` | Narrower: they have no limit on the time |
| `TaskHeapTest` checked states instead of publications, and drained before a job waited | Less strict, and corrected |
| `NullRecordTest` lost its cases of [an undone fix](bug-null-from-row-format-deletes-row.md) | The expected failure covers one of the two. The test of a deliberate deletion is back |
| `old-stray-record-deleted` is an expected failure again | Its fix was undone |
| The test of a comma in a `.tsv` file of one column is an expected failure | Its fix was undone |

## The redesigns up to 7c68a8a9

A developer who wrote none of the changes read the history of these tests. Restored checks pass on unchanged code.

| Test | Result |
| --- | --- |
| `AvroSelectionTest` | Less strict, and restored for today's rule: 26 schemas under three rules, plain and in a union, optional components, exact values, and the alias. The rule itself is narrower. A record named `Charge` with a required field of `Reversal` used to halt, and is now a `Charge` if its schema lacks `Reversal`'s optional field. The manual says so |
| `HeapReservationTest` | Less strict, and restored: the quarantine is in effect, which fails without the broken links, and a job still waits for heap under a new leader |
| `ReadBudgetTest` | Its successor bounded requests, and another test a single read. Nothing bounded the concurrent reads of one request. `TableCheckTest` does, and fails without the limit. No test shows that a stuck check lets others pass, or that a failed one frees its share |
| `LargeRequestTest`, `RequestIdTest` | Two cases were lost, and are restored: another job's cancel, and the repetition of an earlier stop or cancel, withdraw no queued submission. A cancel that gets 404 no longer withdraws a first submission, which its answer says |
| `CsvAppendedHeaderTest` | Skips more joins, under the documented assumption. It had lost the line with malformed quoting and the header's cell count whose word ends with a field's name. That is restored, without a second name in the line |
| `SavedClocksTest`, `ClockGuardTest` | As strict for the median rule. The removed cases test the halt at a first record and its deferred barrier, which are gone; the limits keep their boundary values |
| `ClockModelTest` | The same. `reachesEndTimeOfHistory` went with the generated source of history |
| `JobLifecycleTest` | A savepoint now waits for the sink, so the request times out. The test still asserts unpublished output, and the same refusal |
| `SeveralSinksTest` | The savepoint during an outage moved to a test that expects its refusal. Stricter |

## The check of an attempt's last checkpoint

`ProtocolChecker` required that no checkpoint follows one whose trigger has `isLast`, and seed 811723 failed it. A leader with two jobs was handing over: one job had published its last checkpoint, and saved an empty one while the other was still publishing.
The flag only promises that the sources read nothing more. The checker now requires equal offsets.
A review confirmed the cause, and found that this let every flagged checkpoint exceed a full backlog, so only an attempt's first one is exempt.
