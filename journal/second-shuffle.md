# The second shuffle

**Problem.** On [128 workers](time-breakdown.md), the shuffle behind the meter job's summation carried 0.84 records for each event. The meters' tasks had no credit for 10 to 20% of the time,
and for 17 to 37% in a drain. The feeders were aligned 110 to 140 ms after the meters.

## The floor of the records

A summation must send its groups before each barrier. There are 25,000 feeders of very unequal sizes, and each one's meters are spread over all tasks. The expected number of distinct feeders, for each event:

| Summed over | 2 million events/s, for 1 s | 10 million events/s, for 1 s |
| --- | --- | --- |
| One task | 0.86 | 0.61 |
| One worker | 0.65 | 0.29 |
| One row of the grid, at the relay | 0.13 | 0.03 |
| All workers | 0.013 | 0.003 |

The first row matches the measured 0.84 and 0.58. Summing for each worker would remove a quarter of the steady records, and half in a drain. Summing at the relay would remove most of the second hop and of the feeders' work, but nothing more of the first hop.
The feeders' tasks were at most 1% busy, and the whole exchange took 2 to 3% of the CPU, on workers that were 70% idle. A relay would have to decode records while it holds the lock of the exchange. Neither was built.

Only sums that stay at the sender until their minute ends would nearly vanish, to about 0.1 records for each event. Each checkpoint would then store the changed sums, which moves the same records
from an idle network to a store that is the limit.

**The 110 to 140 ms are not the records.** The feeders wait for the last worker's meters, which were aligned after 155 ms, against 69 ms at the median. The two hops took another 38 ms.

## Credit

The missing credit had another cause. A summation sends its table once in each flush period, which is 1.04 s on 128 workers. The window keeps 1.5 times the recent peak of the bytes in flight,
but that peak decayed in 2 s, and the window adapted only at a burst's first credit, before its size was known. It therefore stayed below one burst, and each burst stopped its tasks for a round trip.
The first shuffle took that stop for a queue, and kept its own window small.

`ClusterModel` reproduces this with `sumsPerRecord`. These runs used records of 1 KiB that stand for 21 events, four tasks on each worker, and a capacity of 400,000 events/s for each worker.
The table has thousands of events per second and worker, from 8 s to 24 s after a start with a backlog, and in parentheses the share of time in which the summing tasks had no credit. Each cell is one seed.

| Workers, and their pauses | Limit | Before | The peak decays in 8 flush periods | Also, each credit without a queue may raise the window |
| --- | --- | --- | --- | --- |
| 128; 16 pause for 50 ms, two of them for two thirds of the time | About 133 | 110 (17%) | 132 (2%) | 130 (0%) |
| The same, in the first 8 s | | 87 | 82 | 103 |
| 36; 8 pause for 150 ms, a third of the time | 267 | 156 (11%) | 195 (5%) | 210 (4%) |
| 20; the same | 267 | 158 (10%) | 182 (4%) | 189 (2%) |
| 4; one pauses so | 267 | 254 (4%) | 266 (2%) | 273 (2%) |
| 128, at a steady 15,600 events/s | | 16 (5%) | 16 (0%) | 16 (0%) |

The model's tasks make some progress in a pause, so they can slightly exceed the limit. Both changes were kept. A margin of 2 instead of 1.5 gained as much as the second, but leaves more unused credit at all times.

**Cost.** The worst alignment in the first, third, fourth and fifth row was 0.43, 0.46, 0.83 and 0.62 s before, and 0.49, 0.50, 0.69 and 0.58 s after. On one worker the decay time is still 2 s.
On 128 it is 8.3 s, so the credit of a past overload stays that much longer.

**What remains.** The slowest worker sets the rate of a drain, because each source sends to all tasks. Only moving tasks off it would change that.

## Uploads that do not wait for the second shuffle

At a close, the median worker had copied its meters after 842 ms, and began its upload only when the feeders were aligned, after 1,326 ms. The store then needed 1.3 s for the bytes.
`CheckpointUploader` now stores a complete stage at once if it has over a quarter of an object, which is 2 MiB by default. That costs one more request. The steady 1.2 MB of a worker still take one.
The gain is at most that wait, less the time to encode the rows; it was not measured on separate machines.

Output that is staged before the barrier is still stored early only when it exceeds its share of the heap. The rows of a close and all upsert rows arise at the barrier, so there is little else to send earlier.

## Real processes

```sh
bin/benchmark headroom --workers 8 --slow-workers 3 --cores 6 --brokers 3 --broker-pause 0s --partitions 32 --meters 1500000 --rate 100000 --phase 8s --warmup 12s --backlog 90s --seed 11
```

The commits alternated on a shared machine, at load averages of 65 to 140 on 32 cores. All output was verified, and each run's only recovery was that of the silent worker.

| Figure | `bc4aa3c5` | `dfc50b34`, with the credit and the early upload |
| --- | --- | --- |
| Drain, s | 9.6, 10.3, 6.2 | 6.0, 7.4, 7.4 |
| Worst alignment after the resume, s | 0.44, 0.74, 0.46 | 0.51, 0.54, 0.46 |
| Worst steady lag, s | 2.4, 2.2, 2.5 | 2.6, 2.6, 2.2 |
| Worst lag at the close, s | 3.2, 3.8, 3.3 | 3.4, 3.8, 3.1 |
| Thousand events per CPU-second | 34.4, 35.8, 34.4 | 34.4, 34.0, 34.6 |

All ranges overlap, so at this size, with less than one core for each worker, neither a gain nor a cost is established. The second shuffle of its drain has only 0.05 records for each event.
