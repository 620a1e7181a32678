# Publishing with a slow broker

**Problem.** On 128 workers and 40 brokers, [one slow broker set every large publication](time-breakdown.md), and one write took 12 s.

## The floor

A key's rows stay in one partition, and Kafka shows a transaction only when every in-sync replica has it. So no publication ends before its slowest broker has handled its share.
With three replicas, a broker receives its own partitions' bytes, sends them twice, and receives twice as many as a follower: **five times its share of the bytes**. A writer can only make those fewer.

`bin/benchmark kafka-sink` now limits all traffic of each broker, also that as a follower, and prints the slowest one's transfer time. A broker of the large run that lost two thirds of its CPU time
moved 40 to 85 MB/s in and out together; the benchmark gives one broker 43 MB/s and the others 130. Its rows now have meter ids of 13 digits, like the generator's.
Before any change, a write took 102% of that transfer time. **The guess that serial requests were the limit was wrong here**, so no wider window was built.

## Bytes

One thread, the best of 12 passes over 234,832 rows of the meter job, on a loaded machine. The aged bills are the new ones with larger totals.

| Bytes for each row | Usage | New bill | Aged bill | Encoding, ns | Reading as a broker does, ns |
| --- | --- | --- | --- | --- | --- |
| [LZ4 without a search](live-cost.md), the former default | 41.0 | 50.2 | 62.7 | 180 to 280 | 65 to 100 |
| The library's LZ4, as in the plain producers | 31.9 | 41.5 | 50.2 | | |
| **zstd, level 1** | 18.5 | 23.0 | 27.5 | 450 to 530 | 130 to 170 |
| Level 3 | 18.7 | 23.3 | 28.7 | | |
| Level 1 with the strategy `dfast` and 256 hash entries | 16.7 | 20.6 | 25.7 | | |
| Level 1, rows sorted by key | 16.8 | 21.1 | 25.5 | | |
| Level 19 | 13.5 | 17.0 | 20.9 | Over 100,000 | |

Weir thus sent a quarter more bytes than the plain producers with which it was compared. zstd saves 55%, not the documented 40%, which predated the LZ4 encoder without a search.

- **`--kafka-compression auto`** is zstd with several brokers. With one, nothing is replicated, so LZ4's lower CPU time is kept. So it is for a topic that sets `compression.type`, where brokers may convert each batch.
  The session decides, and its handle tells the writers.
- **Batches fill a follower's fetch.** A follower asks for 1 MiB of a partition, and discards an incomplete batch at the end. zstd batches ended at 450 to 620 KiB, so a follower that was behind received much of the next batch twice.
  They now hold up to 8 MiB of records, and the builder flushes the compressor to learn their size.
- **The [opening batch](publication-round-trips.md) is removed.** It cost a request and a sync for each shard. A refused first batch is still repeated alone.

## Results

`bin/benchmark kafka-sink DIRECTORY brokers=6 delay-millis=2 megabytes-per-second=130 slow-broker-percent=33 recoveries=1`, three alternating runs on an idle machine with 32 vCPUs, two variants at a time.
Each column adds to the previous one. The figures are in ms, and every run read its rows back. A large run's figure is the slower of its last two checkpoints, and a small run's a median.

| | LZ4 | zstd | Full batches | No opening batch |
| --- | --- | --- | --- | --- |
| `shards=18 rows=3000000 checkpoints=4`: write | 3,869, 3,816, 3,870 | 1,972, 2,013, 1,961 | 1,811, 1,782, 1,755 | 1,720, 1,695, 1,713 |
| The slow broker's transfers | 3,750 to 3,776 | 1,846 to 1,894 | 1,636 to 1,638 | 1,630 to 1,636 |
| Whole transaction | 4,004, 3,946, 3,999 | 2,093, 2,155, 2,093 | 1,965, 1,905, 1,908 | 1,874, 1,841, 1,854 |
| `shards=36 rows=600000 checkpoints=16`: write | 799, 787, 793 | 381, 379, 380 | 382, 373, 389 | 359, 356, 359 |
| The slow broker's transfers | 741 to 743 | 317 | 318 | 317 |
| Whole transaction | 934, 909, 923 | 528, 516, 515 | 522, 508, 522 | 526, 492, 510 |

A write is 2.2 times as fast, and takes 104 to 113% of the slow broker's transfer time. With `delay-millis=10`, in one pair of runs on a loaded machine, the opening batch saved 3% of those transfers and no time.
**Forty brokers may refuse more first batches than six do**; that cost of the removal is unmeasured.

The cost where no link is limited, in three alternating runs of all changes together:

| | Before | After |
| --- | --- | --- |
| `kafka-sink DIRECTORY brokers=3 shards=9 rows=1500000 checkpoints=8 recoveries=0`: write, ms | 539, 343, 382 | 278, 300, 296 |
| CPU time of the writers, ms | 890, 730, 810 | 1,440, 1,460, 1,390 |
| CPU time of the brokers, ms | 3,090, 1,700, 2,050 | 1,470, 1,460, 1,410 |
| With `pause-millis=150`: write, ms | 851, 547, 548 | 410, 442, 425 |
| `headroom --workers 4 --partitions 16 --cores 10 --slow-workers 0 --meters 3000000 --rate 200000 --warmup 20s --phase 12s --backlog 0s`: worst steady lag, s | 1.82, 1.82, 1.82 | 1.76, 1.67, 1.82 |
| Worst lag at the close, s | 3.02, 2.87, 3.27 | 2.77, 2.77, 2.52 |
| Worst lag through a silent worker, s | 2.51, 3.34, 2.82 | 2.57, 2.72, 2.82 |
| Thousand events per CPU-second of the engine | 109, 110, 109 | 105, 102, 108 |

## The write of 12 s

Its four requests of 10 s, at two leaders, were the brokers' timeout for a follower. That follower's log shows three failed fetches from each of those leaders, 3 s apart.
The run had `replica.fetch.max.bytes=8388608`, and `request.timeout.ms=2000` for [silent brokers](../docs/kafka-output.md#settings-for-a-silent-broker). A fetch that exceeds that timeout is discarded,
and is repeated after a second at the same offset. The follower wrote almost nothing to its disk for 8 s.

With `shards=12 rows=3000000 slow-broker-percent=5 checkpoints=1` and that timeout, one pair of runs on a loaded machine took 17.1 s with fetches of 8 MiB and 11.8 s with the default, and had 14 more failed fetches.
The manual now warns of that combination. Followers also have a receive buffer of only 64 KiB by default, which presumably slowed those fetches; loopback cannot show that.

## Not taken

| Option | Why not |
| --- | --- |
| A zstd encoder that knows the columns | Level 19 suggests a quarter fewer bytes, which would be the next gain. It needs Huffman and FSE coders of our own, or the library's experimental native interface for sequences |
| A small hash table | 10% on these rows, but it would miss strings that repeat after many rows |
| Sorted rows | 7%, and appended rows must keep their order |
| Send rows to another partition than the slow leader's | The meter job's large streams have keys, whose partition is promised. The slow broker would also still be a follower |
| `replica.lag.time.max.ms=2000`, so that a slow follower leaves the in-sync set | 11.8 s for the transaction against 12.3 s, in one run of the setting above. The broker is still a leader |
| Publish several saved checkpoints as one | At most two are unpublished, and [the trigger already waits](checkpoint-pace.md) for a slow sink. After a stall, the lag peaks when the next one is published, which more rows would delay |
| Write during the previous commit | The slow broker is busy for about 60 to 90% of a transaction, and the next one needs it too. [The evidence](publication-round-trips.md#writing-during-the-previous-commit) would need a new format |
| Read staged rows before the transaction begins | Writers already receive them during the save. In the large run's logs, the first response followed the command to write by 5 to 20 ms |
| Keep the session through an upgrade | It belongs to the old jar's classes, and equal flags do not show that a job's own sink is unchanged. In the large run's upgrade, the new session was open 0.47 s before the first checkpoint was saved, so it delayed nothing. The lag grew while the first three checkpoints had only 0.3, 1.2 and 3.8 million rows |

## What remains

A recovery from an interrupted publication reads each partition's last batch, and its first, on one worker. That took 1.5 s of the large run's slowest fencing.
A usual shard is now one batch of less than half the bytes, but the gain on separate machines is unmeasured.
