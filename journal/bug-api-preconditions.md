# Preconditions that only the Javadoc stated

Four misuses of the API gave wrong rows with exit code 0. The rule: a misuse gives the right result, or a halt that names it.

| Misuse | Effect before | Now |
| --- | --- | --- |
| A map or list changes during its iteration | 677 of 1,000 entries were visited | `IterationGuard` halts before the change |
| `prefetchState` changes state or emits | It runs once or twice for a record, by timing | The store is read-only during it, and an emitted record fails the job |
| A null row in a `TableChange` | The row was deleted | Only `createDeletion` deletes |
| An upsert key spans tasks | 17 of 20 keys kept a stale row | See below |

## Upsert keys

| Option | Result |
| --- | --- |
| Always shuffle by the key columns | Right, but the meter job would pay a third shuffle, and a read-only callback cannot emit to a shuffle |
| Compare keys across tasks at the barrier | Needs a key set from each task at the coordinator, through which no output may pass |
| Let each task learn which column holds its key | Unsound: for a row (from, to) that both keys emit, two tasks learn different columns |
| Choose the column by name and type, and compare each row | Chosen for a stream of one keyed function. All other streams get the shuffle |

Wrong guess: that key columns nearly always hold the function's key in its own type. The project's own tests had a long column for a `String` key, a time
column for a long key, and many ids from one key. So values are compared as text, and `writeUpsertsByDerivedKey` declares the rest. That call now shuffles; see `bug-derived-key-declaration-unchecked.md`.

## Not checkable

Whether a merge is associative and commutative, whether a function keeps results in fields, and whether an emitted record or a broadcast row is changed later.
`JobHarness.withFailures` and a second parallelism show most such mistakes.
