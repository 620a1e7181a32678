# Credit in a backfill and a drain

**Problem.** In the storm on [128 workers](time-breakdown.md), sources had no credit for 26 to 41% of the time, while the meters' tasks were 3% busy. The lag was 15 s before the first slow publication.
In a drain, the hot partition had no credit for 90% of the time, at 100,000 events/s.

**A wrong guess:** that moved tasks read history from the store, and the windows follow them. In the model, cold tasks alone cost no credit, and the storm alone costs 40%.

## What the logs show

- **Sources of one worker starved each other.** All are woken in the same order, and the first used all new credit. One worker's four sources read 30,466, 996, 6,876 and 0 records in one checkpoint,
  and the last read nothing in five consecutive ones. The lag is that of the slowest partition.
- **A heap limit bound long before the window did.** All workers may send to one, so each could have 1/128 of 62 MB in flight to a peer: 490 KB. A returning meter is 17,280 records for one task, or 900 KB,
  and each worker gets 0.9 of them a second. Each stopped all four sources for about two round trips.
- **The same limit fits the drain.** The worker with the hot partition read 155,000, 161,000 and 192,000 events/s in three checkpoints, however its partitions shared them. Twelve relays allow 5.9 MB, which is that rate at a round trip of 0.5 s. The round trip was not logged.
- **The 9.1 s while caches filled were not credit.** That checkpoint was saved in 0.9 s, and then waited 4.6 s for one broker. The median source had no credit for 17 ms of a checkpoint in that phase.

## The model

`ClusterModel` ran 128 workers and 512 tasks with a 250 MiB limit, a summation, and 2 million live events/s, in records of 1 KiB that stand for 17 events. Thirteen workers pause for a third of the time, and three for 60%.
The storm adds 115 bursts a second. In "cold", 64 tasks wait up to 450 ms at each barrier and once a second. In "slow", those three workers also process 60,000 events/s for each task instead of 200,000.
Cells have the share of time without credit, and the worst backlog of any source in 18 s, for two seeds.

| | Storm | Storm, cold | Storm, slow |
| --- | --- | --- | --- |
| Before | 41%, 4.3 s; 38%, 5.0 s | 56%, 15.7 s; 54%, 13.3 s | 60%, 13.0 s; 58%, 14.1 s |
| **All changes** | 4%, 0.9 s; 4%, 0.9 s | 6%, 2.3 s; 6%, 1.6 s | 32%, 4.5 s; 12%, 2.1 s |
| Without the larger heap shares | 42%, 4.7 s; 41%, 4.8 s | 53%, 7.4 s; 53%, 7.4 s | 59%, 9.8 s; 51%, 9.2 s |
| Without turns | 4%, 0.8 s; 3%, 0.8 s | 5%, 1.5 s; 5%, 2.6 s | 31%, 6.9 s; 30%, 11.9 s |
| Without the own queue time | 5%, 1.6 s; 4%, 1.6 s | 6%, 1.5 s; 6%, 1.3 s | 38%, 10.9 s; 22%, 6.6 s |
| Worst alignment before, s | 0.66, 0.47 | 0.96, 0.99 | 0.83, 1.00 |
| Worst alignment after, s | 0.46, 0.52 | 0.92, 0.95 | 1.34, 1.05 |

With an input of 30 million events/s, the hot partition rose from 275,000 to 519,000 events/s, and the worst alignment from 0.49 to 0.67 s. The model's round trip is shorter than the real one, so only the ratio carries over.
A drain of 10 million events/s needs 145,000.

| Change | How |
| --- | --- |
| Larger heap shares (`HeapShares`, `RelayQueue`) | A relay holds back what a receiver's heap cannot take. A heap is then divided among a row and a column, not among all workers: 1.55 MB for each relay, with the same total |
| Turns | The task after the last one to send is woken first |
| Own queue time (`SendWindow`, `DrainRate`) | A credit carries the slowest task's drain rate. A sender counts only the queue that would arise if all sent as much as it does, and treats the rest as a round trip |
| A limit for one receiver (`HotReceiver`) | It repairs what turns broke; see below |

## What failed

| Attempt | Result |
| --- | --- |
| Separate limits for a relay and for each final receiver, at the sender | The second was 245 KB, and the storm rose to 63%. That is how the cause was found |
| The own queue time from the bytes in flight alone, without a margin | Noise made a real queue a round trip. Saturated receivers aligned in 0.50 s instead of under 0.3, and four bounds of `ExchangeTest` failed |
| Turns alone | With one hot key among eight sources, the window grew in the others' turns, and that source then sent it all: 0.55 to 0.83 s of alignment instead of 0.34. With `HotReceiver` it is 0.13 s on 8 workers, and 0.34 s against 0.26 on 16 |
| A `HotReceiver` limit that only expires | A task that had waited for a trigger looked slow for 5 s, which `SlowSinkTest` found. The limit now doubles while the queue is short |
| Credit requests by the relay's junction | The end of an alignment releases many frames at once, and 8.5 MB reached a task where 4.2 were allowed. `RelayQueue` sends its own |
| Holding a burst at its sender | Not built. The barrier would wait behind it for several round trips |

## Real processes

```sh
bin/benchmark headroom --workers 20 --slow-workers 6 --cores 22 --brokers 3 --broker-pause 0s --partitions 80 --meters 1500000 --rate 300000 --phase 7s --warmup 12s --backlog 45s
```

The commits alternated on an idle machine, and all output was verified. The second also has the changes of [the first checkpoint](first-checkpoint.md).

| | `1faab68f` | `ffe94098` |
| --- | --- | --- |
| Worst steady lag, s | 5.57, 2.27, 2.38 | 2.22, 2.12, 2.12 |
| Worst lag at the close, s | 3.77, 2.87, 2.77 | 2.67, 2.52, 2.37 |
| Worst lag through a silent worker, s | 4.12, 4.22, 3.97 | 3.72, 3.72, 4.22 |
| Drain, s | 7.46, 7.02, 7.17 | 6.76, 6.96, 5.97 |
| Thousand events per CPU-second | 30.8, 33.5, 32.7 | 33.4, 32.7, 31.2 |

This scenario has no storm, and 20 workers have large shares anyway. It shows that the changes cost nothing, and little else.

`bin/benchmark alignment CASE --duration 30s` ran once for each case, at load averages of 54 to 77, with verified output and no recovery. The worst times from trigger to save were 955 ms for `slow-task`,
303 for `slow-task-wide`, 946 for `capped-link` and 302 for `hot-key`. [Earlier runs](exchange.md#results-on-one-machine) had 437 to 1,389, 909, 648 and 528.

## What remains

- A storm with cold tasks and slow workers together still has no credit for 47% of the time, and a backlog of 9.0 s, against 76% and 17.8 s. One burst is 0.7 s of such a task's work. Only [moving its tasks](slow-workers.md) helps.
- A burst to a slow task is ahead of the next barrier in full, unless that task was this sender's last hot receiver.
- A key's burst above a relay's share still stops all sources of its worker.
