# Serial steps of a steady checkpoint

**Problem.** On 128 workers and 40 brokers, the worst steady lag was 3.1 s, against a limit of 1.5 s and a target of 2.2 s. The fixes after 0b59c3e9 had added requests that never ran at that size.

## Where a publication waits

These are from the timeline of one run of bc513d5b at that size: 117 writes of about 2 million rows, and 137 commits. Each of 120 writers has one partition of two topics, and each broker leads three of each.

| Step, ms | Median | 90% | What it waits for |
| --- | --- | --- | --- |
| The median writer | 104 | 142 | Its leaders and their followers |
| The last writer | 369 | 642 | A broker that loses 20 to 35% of its time, or its own host |
| The longest single request of that write | 270 | 452 | That broker's replication |
| Starts, ends and previous markers | 68 | 149 | Three requests in turn at the slowest broker. Its first response took 36 and 87 |
| Commit record | 19 | 39 | One replicated write |
| Decision | 10 | 21 | The same |
| Until the commit record is visible | 32 | 63 | Its marker |
| From the decision until all markers are confirmed | 166 | 320 | The slowest broker |
| Two producer epochs | 22 | 43 | Two replicated writes |

A replicated write takes 10 to 20 ms, so the number of round trips matters little. The time is in three waits for the slowest of 40 brokers.
A write took 337 requests for 241 pairs of a writer and a leader. The others repeated batches that a leader had refused, because it verifies one writer at a time.

## Changes

1. **A refused first batch is repeated at once.** A writer handled its responses oldest first, so a refusal that arrived after 7 ms waited 246 ms for another broker's replicas, and then needed a replication of its own.
   Replaying the run's latencies without that wait shortens the last writer from 369 to 349 ms at the median, and from 642 to 602 at 90%.
2. **New topics get the replicas of the first.** A worker writes the same partition of each topic, but Kafka gave those different leaders. They now share one request and one verification, so a broker sees three writers instead of six.
   A service that refuses the placement gets the former request. Existing topics gain nothing, and a shard above 256 KiB of staged rows still has a connection of its own.
3. **The check of `flush.messages` runs while Kafka writes the markers.** It preceded every third transaction by one round trip. A transaction still begins only within 3 s of a passed check.

`bin/benchmark kafka-sink DIRECTORY brokers=3 delay-millis=10 shards=9 streams=2 rows=18000 checkpoints=40 recoveries=0`, on 4 vCPUs of a shared machine. The last two columns alternated, and each run read its rows back.

| ms | bc513d5b, one run | Changes 1 and 3 | And 2 |
| --- | --- | --- | --- |
| Write, median | 148 | 117, 132, 152 | 100, 106, 107 |
| Write, maximum | 199 | 178, 177, 211 | 140, 127, 130 |
| Begin, maximum | 57 | 43, 47, 51 | 30, 29, 33 |
| From written to visible, median | 156 | 136, 137, 151 | 156, 155, 150 |
| Whole transaction, median | 421 | 362, 369, 408 | 372, 369, 370 |

With three shards of one topic for each of four writers, change 1 alone took the median write from 139 to 105 ms, in one pair of runs. No change touches the time from written to visible; why it differs between runs is unknown.

**A gain in lag is not established.** These runs used half of an otherwise idle machine with 32 vCPUs, and all output was verified. The first two columns ran at the same time, and the third, which is bc513d5b with only these changes, in turns with them and beside other benchmarks.

```sh
bin/benchmark headroom --checkout DIR --workers 12 --slow-workers 4 --cores 8 --partitions 24 --meters 1800000 --rate 120000 --warmup 14s --phase 15s --backlog 0s --seed 7
```

| | 0b59c3e9 | bc513d5b | With the changes |
| --- | --- | --- | --- |
| Worst steady lag, s | 2.53, 2.18, 2.47 | 2.97, 2.32, 2.27 | 2.22, 2.38, 2.21 |
| Median steady lag, s | 1.62, 1.52, 1.52 | 1.52, 1.52, 1.51 | 1.43, 1.52, 1.47 |
| Worst lag at the close, s | 4.37, 3.87, 3.52 | 4.51, 3.78, 3.47 | 3.82, 3.82, 3.47 |
| Worst lag through a silent worker, s | 4.02, 3.87, 4.12 | 4.32, 3.97, 3.27 | 3.92, 4.22, 3.87 |
| Trigger to save, median ms | 326, 301, 341 | 344, 304, 339 | 313, 316, 339 |
| Publication, median ms | 498, 518, 476 | 509, 586, 441 | 477, 513, 476 |

All ranges overlap. There, each publication waits for a broker that is paused for a third of the time, which none of the changes shortens.

## Not taken

| Option | Why not |
| --- | --- |
| Upload the meters' 650 KB before the second shuffle has aligned, by lowering [the threshold](second-shuffle.md#uploads-that-do-not-wait-for-the-second-shuffle) to 256 KiB | The guess was a gain of 100 ms. But the feeders then need a request of their own, whose slowest 1% takes 177 ms, against 290 for the whole. A replay of 346 checkpoints with the run's latencies ended the uploads after 567 ms instead of 563 |
| Send the feeders' part in the acknowledgement | It would avoid that request, but workers could no longer name and count their own objects |
| The check for new partitions in one round trip instead of three | It overlaps the alignment and the upload. In the large run, the save followed the last acknowledgement by 36 to 39 ms, against 54 before the check existed. It does delay a save if the upload takes less than three round trips to a broker: by 11 ms in a local trace with links of 10 ms |
| End that check without the brokers that are slow, once the controller has answered | Such a broker may be the only one that has applied a new partition |
| Take the start offsets from the markers' fetch | It would win back the one request that the fixes added to a commit, 10 to 13 ms, but only at brokers whose partitions all had rows in the previous checkpoint |
| One fetch in place of all three requests | About 35 ms. A fetch does not report the leader's epoch, and a new leader answers it before its high watermark has caught up, so every check for lost rows would need a new argument |
| Write the commit record while the ends are read | It holds the ends. A wrong prediction would abort the transaction |
| One writer for each broker | No verification would be refused. But senders need the writers before the checkpoint, two thirds of the rows would move, and 40 workers would encode all rows |

## What stands in the way

Each checkpoint waits in turn for the slowest of 128 workers twice, the slowest of 128 uploads, and the slowest of 40 brokers three times. In the large run, half of the workers had aligned after 0.10 to 0.13 s,
an upload took 0.07 s and a write 0.10 s, but the save came after 0.7 s and the last write 0.55 to 0.65 s later. The last workers lost 50 to 80% of their time to their hosts.

A transaction occupies the sink for about 0.8 s of each second, so one slow checkpoint also delays the next: in the first minute, the median write began 0.14 s after its save.
Only [writing during the previous commit](publication-round-trips.md#writing-during-the-previous-commit) would remove that wait, and it needs a new format of the commit record.
