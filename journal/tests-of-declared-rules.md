# Independent tests of the declared rules, the control plane and the import

Two testers who wrote none of the code ran real processes, from `ccb6fdbb` to `2854be21`, with checkers of their own.

| Find | Wrong result | Outcome |
| --- | --- | --- |
| A meter that returned before the scan of saved keys lost an expired bill | Yes | `KeyedContext.isSavedKeyPending`. A call before the key's first record would need a stored mark for each key |
| The output of `processSavedKey` overtook a deferred record's | Yes | The scan of an ordered function waits for deferred records, as timers do |
| An export after a kill was one checkpoint behind the output | Yes | It is refused while a publication is unknown |
| An old stray clock behind 10,000 offsets was kept unread | Yes | [Checked](clock-start.md) like any other |
| `weir run --from-import` did not resume | No | Fixed |
| A read-only callback halted with a shuffled upsert stream | No | It then runs before the barrier |
| A long key with the long key columns `day, id` halts | No | [Fixed](bug-upsert-key-in-later-column-halts.md) |
| A savepoint beside `weir delete` entered the deleted record | No | The write checks the job's id |

No violation was found in 124 commands through 25 faults of the leader, in the meter job from Kafka to Kafka with 4 and 18 workers under faults, or in `weir chaos`.
Jobs of `4bcc293`, `6e56040` and `2600439c` resumed exactly. Not tested: a real Schema Registry, a sharded import, more than three brokers, and a broker's power loss.

## Reviewed changes of tests

| Test | Change | Verdict |
| --- | --- | --- |
| A JSON null selects another record | The record has two valid readings, so the job halts. The copy checks the halt, resumes with its remedy, and expects the original rows | As strict |
| A slow fetch trusts a stray clock | A real `6e56040` saves the clock | Stricter |
| Appended CSV headers | Four inputs whose header adds no cell are removed. `(0 rows)value,key` used to halt, and now swaps columns | Accepted under the assumption in `docs/guarantees.md` |
| Request ids, pending and large requests | Adapted to generations. An unrecorded submission is withdrawn only if it names one | As strict otherwise |
| Two `OutOfMemoryError` scripts | `JobMemoryTest` expects a refusal, and runs the largest accepted settings | As strict |
| `SavepointShareTest` | A bounded wait for a restored submission | As strict |

## Unexplained

A patch saved one ZooKeeper read for each renewal, and shifted the simulator's schedules. On `34578c12`, seed 899 then leaves bundles
of epoch 1 uncollected, and `JobProgressTest` sees one more epoch. The cause is unknown. The change was applied later ([fixed costs](fixed-costs.md)).
