# Kafka reader: own fetches or the stock consumer

## Problem

The engine has about 270 ns of CPU for each event, and `KafkaConsumer` alone takes about that. The goal for input was 35 ns.
A faster reader must detect everything that the stock one does, and a recreated topic too.

## Options

1. **`KafkaConsumer`** on a background thread (`--kafka-reader consumer`).
2. **Own Fetch requests** over the library's `NetworkClient`, so that TLS, SASL and version negotiation stay the library's, with a
   cursor over the raw batches (`direct`).
3. Own sockets as well. Not built: it would have to reimplement SASL re-authentication. It would save most of the compile time below.

Both built readers share the queues, positions and checks, and pass the same tests: transactions, deletion, recreation, a corrupt
log file, a killed and a paused leader, unclean truncation, mutual TLS, and SASL with re-authentication. `direct` is the default.

## Measurements

`KafkaReaderBenchmark`, one broker on loopback, lz4, `batch.size` 64 KiB, 13-byte keys, every record checked. CPU is that of the
whole process, GC and JIT included. Drains were pinned to one vCPU, in three alternating JVMs for each reader with four passes each;
the cells give the range. **The machine's 32 vCPUs had a load average near 30, and equal runs differ by up to 2 times.**

| CPU ns a record | direct, pass 1 | direct, pass 4 | consumer, pass 1 | consumer, pass 4 |
| --- | --- | --- | --- | --- |
| 29-byte values, 4 partitions, 20 million a pass | 89-107 | 48-99 | 426-474 | 156-273 |
| The same, 32 partitions | 108-152 | 82-110 | 450-650 | 249-277 |
| JSON with decoding, 4 partitions, 5 million a pass | 380-454 | 212-278 | 1,294-1,396 | 676-818 |

| | direct | consumer |
| --- | --- | --- |
| Allocated bytes a binary record | 0.6-1.7 | 560-565 |
| Open to first record, first reader of a JVM | 185-353 ms | 727-1,090 ms |
| Open to first record, later readers | 20-81 ms | 49-147 ms |
| Close | up to 8 ms | 2-44 ms |
| 2 readers at 2,000 records/s each, share of a core after 36 s (one run) | 2.8% | 4.1% |
| 128 idle readers, opening included, share of a core in passes 2 to 4 (one run) | 4-7% (30 s each) | 36-55% (12 s each) |

**The goal of 35 ns was missed.** From memory, the copy, CRC, LZ4 and cursor take 26 ns, of which LZ4 is 11. Against a broker, the
task thread takes 30-60 ns. The fetcher thread adds about 11 ns of copying (kernel, then chunk), and 10 ns or more in library code
that runs rarely. The rest is compilation: about 5 s of C2 in all before the changes below, mostly for the network loop.

## What each change gained

Each comparison is one run, so trust the counts more than the times.

- **Waiting 2 ms between socket reads while no task waits.** A response arrives in pieces, and each piece cost a trip through the
  library's poll loop, which then reached C2's thresholds. With a task that spends 200 ns a record, polls for 120 million records fell
  from 27,650 to 10,863 with 32 partitions, and from 24,662 to 5,119 with 4. CPU outside the task fell from 75 to 65 and from 56 to 44 ns.
- **Responses of 4 MiB instead of 2.** With 4 partitions, requests fell from 1,707 to 865, and CPU outside the task from 44 to 37 ns.
  8 MiB gained nothing. With 32 partitions a request still averages only 1 MiB, because the queues drain at different times.
  A low-water mark for each queue would merge them; it was not built.
- **An idle long poll of 4 s instead of 2 s.** 128 idle readers fell from 10-25% of a core to 4-7% (with passes of 12 s and 30 s, so
  a part of the gain is the rarer opening). A longer poll would delay a partition whose leadership moves to that broker.
- **`-XX:CompileCommand=dontinline` for `org.apache.kafka.*` and `BrokerClient`** (not in the figures above). Over 240 million records,
  CPU outside the task fell from 54 to 37 ns with 32 partitions and from 35 to 30 with 4. Its effect on the stock clients was not measured.

## Design notes

- The first plan was to let chunks point into the response buffer. One unread partition would then pin a whole response, 32 times
  over. The fetcher instead receives into a direct buffer and copies each partition out, which is as many copies as a heap read.
- A broker serves a connection's requests in order, so a long poll for idle partitions would block the refill of a busy one.
  The reader therefore long-polls only when the request covers all its partitions on that broker, and otherwise paces itself.
- A Fetch that carries the last fetched epoch makes the broker report divergence, so truncation needs no extra request. A bounded end
  lies ahead of the position, and is checked with `OffsetForLeaderEpoch` after each leader change.
- Discovery does not check saved offsets against retention. A running job may be far past them, and would be halted for nothing.
- A new partition starts at offset 0 and not at its first offset, which would silently skip what was deleted before discovery.
- The consumer follows a recreated topic at the old offset. Its records are held back after each metadata update until the id is verified.

## Requests of a live job

512 readers of one partition each sent 2,560 fetches a second to 12 brokers, and 17 requests a second for the metadata of all 512 partitions. After a rollback, all 512 asked the first bootstrap server.
One broker's share, 43 readers at 400 records/s, raised its CPU time from 0.7 to 0.9 s to 2.0 to 3.1 s in 10 s on a loaded machine. That is 0.6 to 1 ms for each fetch.

| Option | Fetches a second at a 1 s interval | Oldest unread record at a barrier | Verdict |
| --- | --- | --- | --- |
| Every 200 ms, as before | 5 | 200 ms | |
| Every 300 ms | 3.3 | 300 ms | It trades lag for about 3% of a broker |
| One fetch when the checkpoint is triggered | 1 | One round trip | The slowest of 512 fetches would delay every barrier |
| One fetch for each worker and broker | Nearly 5 | 200 ms | A worker's two or three partitions rarely share a leader |
| **Halfway to the expected barrier, and 100 ms before it** (`FetchSchedule`) | 3 | 100 ms; up to 700 ms before an early barrier | Chosen |

These counts are calculated, and `FetchScheduleTest` checks those of the last row. `MetadataCache` leaves one request for each worker in 30 s, and none at a rollback.
Connections are not kept through a rollback: a pending long poll would block the next request, and a new connection costs two round trips.

With one of three brokers stopped and Kafka's default session timeout, the metadata named the new leaders after 7.30 s, and the last of 20 readers read again after 7.63 s (one run).
A reader of an idle partition notices a silent leader only after 6 s, which is later than the failover with a short session timeout.

## Wrong guesses

- The cursor was expected to dominate. In a process's first 100 million records, compiling the library's network code costs more.
- A fault test hung after a broker restart, and the reader was suspected. The stock producer could not write to a one-replica partition
  of Kafka 4.4 for two minutes after `kill -9` and a restart, with `min.insync.replicas=2`. With 1 it could.
- Checking `cleanup.policy` was thought to exclude compaction. A topic can be compacted and set back while the job is stopped. Offsets are
  dense in a log that was never compacted, because markers and aborted records have offsets too, so the direct reader now halts at the first missing one.
  The consumer hides the reason for a gap, so `GapVerifier` fetches the batches around it. Checking only that the leader's log is dense
  would miss a compacted follower.
- `maxWait=0` was thought to mean only "do not wait for new records". Kafka 3.7 also uses it as the timeout of a read from tiered storage
  (`DelayedRemoteFetch`). On a 3.7.0 broker with `LocalTieredStorage`, 4 million records were not read within 30 s. With `minBytes=0` and `maxWait=8000` they take 1.1 s.
- Every `AuthenticationException` was taken as permanent. A token expires during an outage of its endpoint. The test for that also found that a
  broker refuses a second re-authentication within one second, with an error about enabled mechanisms.
