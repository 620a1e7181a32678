# Independent tests of the bulk close, switches, idle partitions and backups

**Result: two faults changed or lost rows, and one check was weaker than the manual said.** The bulk close, the switch, the concurrent prefetch, `follow` and PostgreSQL's writers gave exact output in every run.

## Finds

| Find | With the trigger | Without it | State |
| --- | --- | --- | --- |
| A backup was confirmed while a sink lacked its checkpoint, and the first site was then lost | 7,763 of 35,511 usage rows were in neither output, with no warning | Exact | Fixed in `bc4aa3c5`: the same script gets a refusal after 30 s, with one sink and with two |
| With `--idle-timeout 15s`, a killed follower left a partition below `min.insync.replicas` for 45 s. Its leader kept confirming the end, although its producer was blocked | 8 advances, a false `cleared` alarm, 2,140 late revisions, and a healthy status | No advance, no late row | Fixed in `5c38bc67` |
| A byte of a backup's table changed, and its time did not | The next backup, the restore and the restored job's savepoint all succeeded | A new time or a deletion caused a new copy | `a6242158` adds a weekly reread, which these tests did not run |

Concurrent rescales all report "now has parallelism N", although only the last one runs. No row depends on that.

## Method

Real processes ran on one loaded machine. A seeded generator wrote readings that were late by up to 6 hours, ahead, repeated, expired, in bursts of one meter, and across a month's end,
with clock jumps of up to 35 minutes and partitions up to 20 minutes apart. From `f718de19` on, some windows exceeded 2^31 mWh. Two models that share no code with Weir checked the output:
one at every commit record, and one at the last, which also replays advances, joins two jobs' outputs and checks the order of revisions in Kafka. The storm used `weir verify`.

| Promise | Run | Records | Result |
| --- | --- | --- | --- |
| No command causes a gap or a repeat | 5 runs of up to 4 minutes, the last at `751ab6d2`: up to three concurrent rescales, drains, upgrades, stops and SIGTERMs, with a kill or pause of a worker or leader, or a pause of ZooKeeper or Kafka. From the fourth on, the fault came 0 to 200 ms after a switch's log line, where one appeared. State memory of 2 to 64 MiB | 6.5 M | Exact, no halt |
| A follower has the followed job's watermark | `SettlementJob` on the same workers in 3 of those runs | 800,000 rows | Exact, none late |
| PostgreSQL's view shows whole checkpoints | One of those runs with `writers=8`, and 4 crashes of the server | 935 concurrent reads | Each sum matched its commit record |
| Old jobs continue | `2600439c`, `6e56040` and `4bcc293` ended inside a window, with delays of 30 s and 20 minutes, and continued through two kills and three parallelisms; on two commits | 12 runs of 260,000 | Exact |
| Bulk closes after a held watermark | Hours of open windows, closed during rescales and the loss of a disk | 3.0 M | Exact. The watermark trailed across one rescale |
| A key's order in a storm | MinIO paused every 0.1 s for 30 to 500 ms, 6 lost disks, 6 rescales | 3.7 M | Exact; 1.6 M revisions in order |
| A blocked partition is not idle | Each reader: an open transaction across a kill, a frozen broker of an active and of an idle partition, a rescale, and a frozen second sink | 2 runs of 360,000 | No such advance; both sinks exact |
| No savepoint has an object that its checks can find damaged | 289 MiB of state; a deleted, truncated or modified table, with a stop, upgrade, failover, rescale or kill | 7 cases | None confirmed. Damage that kept the time was confirmed, as documented |
| A schedule keeps an operator's savepoints, and a backup continues on a mirror | 8 kills and pauses at scheduled backups; a restore, with a killed leader, on a mirror with aborted transactions | 270,000 | All 8 kept; exact |
| An export imports again | In the middle of a window, from parallelism 3 to 5 | 380,000 | Exact |

Not tested: network partitions (only pauses), reads from a follower in a worker's zone, and a kill inside `state import` or `state export`.

Two guesses were wrong. A skipped watermark cannot hide an open window from a deferred record, because the job watermark moves only after its timers have fired.
An outage of a partition's only broker for 30 s caused no advance in one run, although the silence keeps counting during an outage.

## Review of replaced tests

| Test | Verdict |
| --- | --- |
| `FramingTest`, now `FramedDecoderTest` | As strict. Five tests of the timer for absent ids went with the timer; an absent listed id now waits, which is tested |
| `AvroSelectionTest` | **Weaker.** Its 28 cases ran for three rules, plain and in a union, over four records. `selectsRecordByListedIdOrName` has two records, and four union cases, all with the default rule. Neither it nor `AvroBindingTest` has a sealed interface with an optional component in the selected record, or with an alias that is another record's field |
| `TaskHeapTest`, now `HeapReservationTest` | As strict for the new rule, which refuses where the old one waited. Two checks were lost: that the quarantine is still in effect in `usesQuarantinedWorkerWhoseHeapIsNeeded`, which could now pass without one, and that a job that waits for heap still says so after a change of leader |
| `JobPreparerTest` | As strict. The removed cases trusted an old clock by its distance from others; the new ones halt or discard it, and `9bb51a79` turns two trusted cases into halts |
| `writeUpsertsByDerivedKey` in `BurstJob`, `InstantColumnTest` and `KeyEqualityTest` | As strict: the same path without a shuffle, and the same assertions. `KeyEqualityTest` no longer runs the key check on its unusual key types |
