# The exchange: frames, not channels

## The problem and its floor

At 4bcc293, alignment took 0.3 to 0.5 s on 200 one-core workers with 512 tasks. A worker pair carries 5 records a second there, so bytes do not matter:
a worker's 80 KB take 2 ms. A small round trip costs 180 microseconds of CPU. With a frame to and from each of 199 peers, that is 36 ms for one shuffle and 72 ms
for the meter job's two, before TLS and before the slowest of 200 workers. On top of that, each of 262,144 channels had a window, each frame searched 200 watermarks,
and the initial windows let 13 million records ahead of the first barrier.

## Routes

| Option | Frames that a worker sends for one shuffle and checkpoint | Verdict |
| --- | --- | --- |
| Direct | 199, counted in `ExchangeTest` | Kept up to 16 workers, where it costs at most 15 frames and sends each byte once |
| Two hops over a grid | 26, counted likewise; 27 links at most | Kept above 16 workers. The floor of two shuffles falls from 72 ms to about 14 ms, with four hops and each byte twice |
| Counts through a tree, so that pairs without data send nothing | Not built | In the first shuffle all pairs have data, so it would add to 199 frames. In an empty shuffle it would save about 24 frames, or 4 ms, and take four hops instead of two |
| Three hops | Not built | 15 frames instead of 26 would save about as much as the extra hop costs |

All three places on a path do the same work: align the inputs, merge their watermarks, and concatenate the small batches of each receiving task. So there is one class, `Junction`,
and a keyed task gets an input that is aligned already. The threshold of 16 comes from this arithmetic, not from a measurement. `benchmarks/variants/direct-routes.patch` turns the grid off.

On the real machines, with 30 GB of state and a 1 s interval, alignment took 119 ms at the median, 206 ms at p90 and 567 ms at worst, in one run of 150 s.
That run also had the new checkpoint and publication paths, which free the same core, so it does not isolate the gain. The exchange was 4% of one worker's samples, Netty 9%, and the JIT compiler 45%.

## Credit

A task stops when any of its receivers is out of credit, so separate windows gain nothing. A worker has one window for each shuffle, and a byte limit for each peer.

- **Credit is cumulative.** If each processed batch returned its bytes, the window would fill with the records of the one slow task, and its queue would be as many times too long as there are tasks.
  A credit request follows the records to every receiver, as a barrier does, so its delay is what a barrier would see.
- **Relays have no windows.** They pass requests on and credits back. Three windows in series would triple the queue.
- **The sender computes the window.** The receiver reports its queue time. It cannot compute the grant alone, because it does not see a queue on the link.
- **A barrier needs no credit.** The bytes that it carries are written off, since the checkpoint waits for them. At 200,000 records/s on 200 workers, the model sends no other frame after its third second.
- **The first window** is 4 KiB for each task: about 40,000 records in all instead of 13 million. It grows up to fourfold in each round trip.

The rules that scaled with the interval are gone: the queue time, the replay's first drift limit and the catch-up tolerance. The last two are one second.
The code did not get shorter: windows, read limit and congestion rules went, but routing and relaying came.

### Mistakes

| Mistake | Evidence | Change |
| --- | --- | --- |
| A request waited for the coalescing timer, so one request covered a whole window | With a round trip of 400 ms, saturated receivers were 75% busy; a request after a third of the window instead of a half changed nothing | The request enters the stream at once, and only its frame waits |
| The window followed the bytes ahead of the timed request | 47% busy after the change above. Credit returns in bursts, and the timed request is the first of a burst | The delay scales the window itself; about 80% |
| Merged batches made the steps of a slow task long, and the snapshot's copy got one step for each | `slow-task`: 670 ms in the upload phase | The copy gets as much time as the input; 70 ms |
| A target of 100 ms, and a quarter of the window in the tasks' buffers | `slow-task` took 2,268 ms when the trigger came just after the slowdown | 75 ms and an eighth |
| The longest round trip stayed at 400 ms, although a path on the grid has two links | The rewrite had deleted the test with a growing round trip. Restored, it showed 0.8% of the input rate on 20 workers with 200 ms each way | 400 ms for each hop; above 95% |

## Results on one machine

`bin/benchmark alignment CASE --duration 30s` (or 45s), at load averages of 47 to 119 on 32 cores. All output was verified. The last column is from [the earlier entry](alignment.md), on an idle machine.

| Case | Worst trigger to save, ms | Intake, thousands/s | Before, ms |
| --- | --- | --- | --- |
| `slow-task`, five runs | 437, 558, 628, 1,070, 1,389 | 80, then 8 | 667 to 1,800 |
| `slow-task-wide` | 909 | 102, then 48 | 1,180 to 1,936 |
| `capped-link` | 648 | 100, then 5 | 823 to 1,020 |
| `delayed-link` | 511 | 100, with no dip | 351 to 385, with a dip to 13 |
| `hot-key` | 528 | 50 | 471 to 554 |
| `overload` | 404 | 75 | 1,486 in 10 minutes |

With the 100 ms target, `skewed-meters` took 881 ms, `lagging-partition` 500 and `stopped-sink` 599. Idle CPU was 4.6% of a core against 4.2%, in one pair.
`closing-windows` took 2,674 ms at a load of 82. Alternated on a machine that ran only these benchmarks, it took 895, 735 and 755 ms, against 2,152, 846 and 829 before.

`bin/benchmark drain --meters 500000 --rounds 96 --cores 4`, alternated with the commit before on the loaded machine, in thousands of events per CPU-second:
1,165, 1,390 and 1,256 before; 1,547, 1,476 and 1,232 with the first version of this design.

## Remaining limits

- Records that wait for a remote state read are bounded in number, not in time. Credit that waited for them would let one slow read among 512 tasks shrink every window. This was reasoned, not measured.
- A light load may buffer 16 KiB for each link, so that it needs no credit. If a task suddenly slows down, those bytes are ahead of the next barrier.
- A saturated job on a link with a round trip of 400 ms reaches about 80% of its capacity in the model.

## Input that is partitioned by key already

Not built; [partitioned-input.md](partitioned-input.md) has the measured bound of its gain.
