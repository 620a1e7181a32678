# Writing a large checkpoint to Kafka

**Problem.** On 128 workers and 40 brokers, `2600439c` took a median of 1.6 s to write 4 million rows, and 0.4 s to commit them, on brokers that were mostly idle.

## The floor

The 180 MB cross brokers' links five times. At 40 to 67 MB/s for each of 40 brokers, that is 0.35 to 0.55 s. A writer encodes its 62,500 rows in about 25 ms.
So neither bytes nor workers explain 1.6 s. Each of the 64 partitions had 2.8 MB, in five batches of 576 KiB, and **those five were serial**: a broker reads no further
request of a connection while one waits for its replicas. Each took a transfer, a sync, a follower's fetch, its sync and its next fetch.

## Changes

- **Batches nearly fill 1 MiB**, which a follower fetches of a partition at once. They ended early because of a margin of a quarter, and because the builder reserved 192 KiB
  for a compressor's buffer that the LZ4 path does not use.
- **Only the first, every fifth and the last batch wait for the replicas.** The writer keeps the others until then, and repeats them after any failure. Brokers deduplicate five batches,
  so a change of leader still continues the transaction (`model/produce.pml`). A repeated batch always waits; otherwise its success would reset the retry timeout without progress.
  Heaps below about 1 GiB keep fewer batches.
- **Three partitions for each broker**, from five brokers on. Kafka's placement is even only for a multiple of the brokers: 64 partitions gave 40 brokers 3 to 6 replicas each.
  With 120, a partition of the usual checkpoint has one or two batches. A power of two would keep more rows on their worker, but a broker carries about ten times a worker's bytes.
- **A worker writes at most its equal share of the shards.** The owner of a shard's middle task wrote it, and recoveries scatter tasks.

The last two were **not measured**: they need more brokers than one machine runs well.

`KafkaSinkBenchmark DIRECTORY brokers=4 shards=8 recoveries=0`, three alternating runs on an idle machine with 32 vCPUs. The three settings ran at once, and each read its rows back.
The figures are medians in ms. "Slow" adds `delay-millis=4 pause-millis=150`. The middle column is the new code with `acks=all` in each request.

| Setting | | Before | Full batches | And five for one wait |
| --- | --- | --- | --- | --- |
| `rows=1600000`, slow | Write | 1,237, 913, 919 | 638, 613, 751 | 617, 575, 563 |
| | Transaction | 1,389, 1,068, 1,135 | 932, 919, 993 | 879, 798, 755 |
| `rows=1600000` | Write | 732, 554, 496 | 412, 418, 457 | 396, 432, 389 |
| | Transaction | 879, 630, 561 | 517, 502, 540 | 480, 516, 488 |
| | CPU of the brokers | 3,970, 2,470, 2,380 | 2,040, 2,000, 2,330 | 2,130, 2,130, 2,010 |
| `rows=280000`, slow | Transaction | 513, 460, 441 | 508, 434, 477 | 478, 427, 433 |

**A wrong guess** was that the pipelining would gain most, a factor of two or three. The batch size gained more, and the pipelining shows only with slow replication.

## Not taken

None of these was built. [A later analysis](publication-round-trips.md) has more on the first.

| Option | Why not |
| --- | --- |
| Write one checkpoint during the previous commit | A transactional id has one open transaction, so it needs a second id. Rows of the next checkpoint would then precede the previous one's marker. [The publication rule](kafka-publication-rule.md) needs a commit's markers to be confirmed first, and a repair of a partly aborted commit would put a key's older row after its newer one |
| Move shards off slow writers | A writer's own work is a few percent of a slow write. The log and the status now say whether the last writer mostly waited for a broker, and it did in all six slow publications that were read, in runs without slowed workers. Another worker would wait for the same broker. Whether slowed workers change that is unmeasured |
| Check the previous markers during the writes | The check is for a power loss that precedes the writes, so it must follow them. Beside the check of the ends, it would save one round trip |
| Begin before the previous publication is recorded | It saves one write to ZooKeeper, and only while the sink is behind |
