# The path from a saved checkpoint to visible rows

**Problem.** At `4bcc293`, publishing 200,000 rows took 2.1 to 2.6 s on 200 one-core workers and 12 two-core brokers. A checkpoint every second needs about 0.4 s.

## The floor

Let `R` be a round trip, and `W` a replicated write, which is about `3R`. The first write of a transaction to a partition costs one more `R`, in which the broker asks the transaction coordinator.
`B` is the number of brokers.

| Step | `4bcc293` | Now |
| --- | --- | --- |
| Begin, through the leader | `R + W` | During the save |
| Get the other workers' rows | A store request for each worker and shard, in turn | During the save |
| Connect and find the leader | About `5R`, for each of up to 8 clients | Once for each attempt |
| Write a partition | `R`, and `W` for each chunk above 16 KiB | `R + W` |
| Two commands and one report | `1.5R` | The same |
| Check the ends and the previous markers | `2B * R` | `2R` |
| Commit record, decision, markers | `2R + 3W` | The same |
| **Until visible**, with 12 brokers and 4 chunks | About `58R` and the store requests | About `18R`, of which Kafka's protocol needs `15R` |
| Confirm | At least `(2B + 1) * R`, with polling | `2R`, with fetches that wait |
| Complete the transaction, and raise the epoch twice | `3W` | The same |

Bytes matter as much on those machines. The 9.4 MB cross brokers' links five times at 40 to 67 MB/s, which is 60 to 100 ms.

## Results

On those machines, with 30 GB of state and all changes up to `cc64c34`, one run of 150 s took a median of 285 ms from the save to the confirmed commit, 449 ms at the 90th percentile,
and no store read. **One episode reached 2.65 s, and its cause is unknown**; slow steps and brokers have been logged since.
In a later run, one commit waited 0.5 to 1.6 s for produce requests at most brokers at once, on hosts with 5 to 20% of steal time. An empty checkpoint took 50 to 90 ms, and 3 million rows 1.2 to 2.6 s.

`KafkaSinkBenchmark DIRECTORY delay-millis=2 checkpoints=40 recoveries=2`: 200,000 rows in 32 partitions with 17 chunks each, 3 brokers, and a proxy that delays clients and replication.
The figures are medians in ms of three alternating runs, at a **load average of 60 to 85** on 32 cores. The old sink ran the same benchmark without `joinTransaction`. Every run read its rows back.

| | `4bcc293` | Now |
| --- | --- | --- |
| Begin | 13, 14, 13 | 15, 20, 17 |
| Write | 423, 544, 556 | 143, 424, 162 |
| From written to the visible commit record | 88, 101, 74 | 81, 186, 80 |
| From written to confirmed, with the next epoch | 159, 165, 131 | 129, 282, 124 |
| Whole transaction | 590, 747, 706 | 298, 756, 305 |
| CPU of the brokers | 1,690, 1,700, 1,850 | 740, 820, 820 |
| Open a session after a commit | 180, 209, 231 | 150, 245, 134 |
| Open a session after written rows | 634, 888, 641 | 333, 417, 328 |
| `rows=3000000 chunk-bytes=983000`: whole transaction, two runs | 1,971, 2,163 | 1,122, 1,270 |
| The same: open after written rows | 954, 899 | 441, 456 |
| `rows=40000 shards=8 chunk-bytes=420000`, no delay: whole transaction, one run | 150 | 156 |

The second new run coincided with the other benchmarks. Kafka's markers, its completion record and the `CONCURRENT_TRANSACTIONS` retries are in the 45 ms between visible and confirmed, and in about half of the 80 ms before.

| Change by itself, one loaded run each | Without | With |
| --- | --- | --- |
| One batch for each partition: the old sink with 17 chunks and with one | Write 423 to 556 | 170 |
| Writers stay open: the new sink without and with `joinTransaction` | Write 316; client CPU 510 | 143 to 162; 290 to 330 |
| Parallel passes and waiting fetches, with only 3 brokers | Written to confirmed 131 to 165 | 124 to 129 |
| Partitions: 64, 32, 16 and 8 | Broker CPU 1,020 | 660, 490 and 490 |
| Rows go to their writer over the workers' links | A store read for each remote part | None (`RequestCostTest`) |
| Every worker loads the Kafka client at its first attempt | First write of a process: 1,210 to 1,320 of CPU | 60 to 90 |

The early begin and the shared request for a broker's partitions were not timed by themselves. The first saves the 15 ms of a begin and one round trip to the leader.

## Decisions

- **Rows are sent before their object is stored**, under the name of its first try, and the writer verifies them with the manifest's checksum. So a copy that is late, dropped or damaged
  costs only a store read. The bytes of a checkpoint are bounded, because the links also carry the next barrier. Large output stays local when a shard is one task's.
  Small parts without a copy, as after a recovery, are read 16 at a time.
- **The transaction begins when all workers have acknowledged**, because its partitions are known only then. Adding every partition earlier would put a marker into each at every commit.
  The simulator now checks at each write that the checkpoint is saved; the mutation `publish-before-save` fails that check. The model begins early too.
- **Chunks below 256 KiB are merged**, and a single one is not recompressed. The old limit of 16 KiB compressed was just below a task's share in the large setting.
- **About two partitions for each broker.** With fewer, some brokers lead twice as many as others. Few rows without a key go to four partitions. A sparse stream with keys cannot be helped, because keys must not move.
- **Cold clients were overlooked at first.** The first commit with rows took 6 s on the one-core machines. A worker's first request loads Kafka's message classes, and a recovery can make any worker a writer.

## Recovery

All partitions are read at once, backward from their ends. If an aborted transaction's first batch has sequence number 0, and is as many offsets before its last batch as their sequence numbers differ,
every offset in between had a record of that transaction. The reader then skips them, and continues with the attempt before. Otherwise it reads the range.
The rule is unchanged: an offset that is known to have had an aborted record cannot hide a committed row, even if compaction has removed it.

## A silent broker

`silent-brokers=N` pauses each of 3 brokers, which are also the controllers, at a random time in a series of commits.

| Broker settings | Fenced after, in s | No commit for, in s |
| --- | --- | --- |
| `request.timeout.ms=5000` | 10.8, 10.9, 9.2 | 11.7, 11.3, 10.0 |
| Those of docs/kafka-output.md | 3.4, 4.8, 6.7, 3.0, 5.8, 3.0 | 5.3, 6.2, 7.4, 3.6, 6.4, 5.2 |

What exceeds the fencing is presumably the brokers' own wait for a marker or a verification, so it is a matter of their settings. The second series read 1,500 rows too few, because it took its end offsets from
the broker that had just resumed. A second count of the same logs found all 3,411,200, and the benchmark now waits for that broker.

## Not taken

| Option | Why not |
| --- | --- |
| Raise the epoch after reporting the commit | Built and reverted. It delays no output either way, and it moved the stock producer's unconditional fencing, which failed two tests |
| `transaction.version` 2 | Its commit raises the epoch once, but the epoch after a transaction's must stay unused. It would save one `W` after the rows are visible, for a second code path |
| Raise the epoch first, instead of waiting for the markers | After a lost decision, that call aborts a transaction which some partitions have committed |
| Take the ends from the produce responses | It saves `R`, but they have no leader epoch, and do not show a later truncation |
| `acks=1` for all but a partition's last batch | A change of the leader would then fail the transaction. [Keeping five batches](publication-throughput.md) later solved that |
| Keep connections across recoveries | A sink belongs to one attempt. A pool for the process would need its own expiry, to save about `5R` once |
| The primary directs the writers without the leader | It saves `R` of `18R`. The leader's record of the publication already follows the visible commit |
