# Writing to Kafka

[The commit path](kafka-commit-path.md) has the later changes, and the present arguments of the benchmark.

## Problem

Production needs 2 million rows/s in atomic checkpoints. The stock transactional producer costs microseconds for each row, and
a transaction belongs to one producer object, so one worker would have to send everything.

## Decision

Tasks stage ready-made record batches. The `direct` writer sets 30 header bytes and the CRC and sends them, from any worker,
through the library's network layer. The `producer` writer decodes the same chunks for the stock producer.
Both pass the same tests (`TransactionScenarios` with `transaction.version` 0 and 2; `KafkaSinkFailoverTest` with three brokers, TLS and SASL),
so `direct` is the default.

## Measurements

`KafkaSinkBenchmark OUTPUT WRITER ROWS CHUNK_BYTES CHECKPOINTS`: billing rows of 167 bytes with framing and 47 after LZ4,
8 partitions, Kafka 4.4.0 on loopback. The client was pinned to 2 of 32 shared vCPUs, at a load average of 10 (one broker) to 25 (three).
CPU is the whole client process, JIT and GC included. Ranges span all checkpoints of one run; the writers did not alternate.
The same loop varied by a factor of 1.7 between runs, so trust only large ratios.

| | `direct` | `producer` |
| --- | --- | --- |
| One broker: begin to commit, 3 million rows | 153-301 ms | 4,878-6,190 ms |
| One broker: publishing CPU, ns/row | 53-133 | 3,100-3,870 |
| One broker: commit of 80 rows, median | 19 ms | 60 ms |
| One broker: open and close a session, median | 12 ms | 36 ms |
| Three replicas: rows/s | 1.7-3.0 million | 0.33-0.39 million |
| Three replicas: commit of 80 rows, median | 93 ms | 147 ms |

On an idle machine, at `bd234ab`, `direct 3000000 262144 6` with three replicas gave **3.4, 3.4 and 3.6 million rows/s** from begin to commit in three runs on new brokers.
The first, cold checkpoint of each gave 2.2, 2.2 and 2.3 million, and the last 4.5 to 4.8 million. The client had 2 vCPUs, and the brokers 12 and one disk. Each run's row count was read back.

Encoding is the same for both: 380-620 ns/row in that run, with row generation. **The target of 200 ns/row in all is missed.**
In a single-threaded loop the best runs give 291 ns, of which JSON is 74-83 and most of the rest is LZ4.

| Change by itself (three replicas) | Without | With |
| --- | --- | --- |
| Merge small chunks: 400,000 rows in chunks of 4 KB | 2,860-3,721 ms | 221-276 ms |
| The same in chunks of 40 KB (11 KB compressed) | 571-610 ms | 197-247 ms |
| Five requests in flight: 800,000 rows | 178-211 ms | 220-355 ms |

A produce request carries one batch for a partition, so many tasks with small chunks would pay a round trip for each.
Chunks below 16 KiB are merged. Pipelining gains nothing on loopback, because a broker handles one request of a connection at a time;
it stays to hide the round trip of a real network, which was not measured.

## Encoding: what failed

- **Emitting LZ4 sequences from the row template**, with no search and no assembled record (commit "Try emitting LZ4 sequences from the row template").
  The guess was 80 ns/row. The best of three alternating runs were 231, 242 and 290 ns against 291, 292 and 427 for the library, with 57.7 bytes a row against 46.9.
  The profile was flat. Staging and sending 23% more bytes would take back much of the gain, for 300 more lines, so it was reverted.
- **Formatting eight digits at a time in one register** (same commit): 31-40 ns for five values against 22-34 for Jackson's table.
- **LZ4 acceleration**: 243, 217, 199 and 178 ns/row at 1, 2, 4 and 8, for 47.1, 48.8, 49.4 and 52.1 bytes. It needs a native context for each thread. Not taken.
  The pure Java compressor takes 601 ns.

## Protocol

- **One producer epoch for each transaction.** The direct writer always uses the protocol before `transaction.version` 2, and raises the epoch
  with `InitProducerId` after each commit. That is one code path for all brokers; the call returns only when all markers are written;
  and unlike a first call, it cannot give a fenced writer a new epoch. The stock writer creates a producer for each transaction.
  With one stock producer for all transactions, the test that delivers a delayed `Produce` and `EndTxn` in the next transaction saw part of a checkpoint exposed.
- **The commit record's offset is a compare-and-swap.** Reading the last commit after fencing is not enough: a deposed leader can answer with an old
  high watermark, and a new stock producer fences unconditionally. So before `EndTxn`, the session compares the acknowledged offset of its commit record
  with the end that it knows. If they are equal, as they usually are, nothing is read; otherwise the gap must hold no committed record.
- **The first batch travels alone.** A broker without state for a producer accepts any sequence number, so it could accept batch 2 after refusing batch 1.
- **A long transaction timeout is free.** Only Weir writes these topics, and the next session aborts an abandoned transaction at once. Closing a session therefore sends nothing.
- **Timestamps** are set at publication, in the batch header only, and created topics use the broker's clock. Otherwise output staged for days could expire
  on arrival, and a worker whose clock is over an hour ahead would be refused.

A single run took the direct writer across the change of producer id at epoch 32,766, with all rows correct.
Not tested: brokers older than 4.4 (only `transaction.version` 0 on 4.4), and ACLs.
