# Where the time goes

## The question

In the [production shape](production-shape.md), the close and the drain miss their targets, and the status gives only each phase's maximum.

**In which phase, on which machines and for what does the job wait, and do the brokers or Weir limit a publication?**

Each phase waits for the slowest of 128 workers, 40 brokers and 16 store servers, so a smaller cluster does not answer that.

## The instrument

One logger, `dev.weir.timeline`, writes a line at the end of each phase and request, and `deploy/hosts/summarize-timeline` joins those lines with each host's `/proc` counters.
Flight Recorder events were rejected: a killed or paused worker loses its buffered events, and a script cannot read a recording without a JVM.
The summary takes a worker's clock offset from its least trigger delay. Its first version matched the checkpoints of `worker --warm-up` to the job's, and was wrong by two minutes.

## Small state, at 9bb51a79

One run: 128 two-core workers, 512 tasks, 2 million events/s, a 1 s interval. `weir verify` accepted 1,207,801,125 records and 888,254,199 rows.
Hosts withheld 11% of the workers' CPU time and 13 to 17% of the brokers', and of single machines 50 to 80%. The network is a tunnel that uses the machines' own cores.

**The lag figures of the first 320 s are void.** The generator's thread for the largest partition was up to 80 s behind, although it ended on time and the total rate was 97% of the plan.
That also moved the close into the second silent worker's phase. The producer had one 64 KB batch in flight; the load test now uses larger ones, and prints the spread of the watermarks.

### Duration and limit

| | Measured, s | Limit, s | How the limit is counted |
| --- | --- | --- | --- |
| Steady checkpoint of 3.3 million rows, trigger to publication | 2.55 | 1.0 | 4 hops of 2 ms; a plain 1 MB upload from each worker, 0.37; the save, 0.04; plain producers, 0.48, interpolated; 3 commit requests of 0.04 |
| Close, 34.8 million rows | 10.5 | 5.1 | Timers, 0.56 on the median worker; 984 MB at the store's plain rate, 1.3; plain producers, 3.1; save and commit, 0.16 |
| Silent worker between publications, to the first publication | 8.3 | 3.3 | The timeout for silence, 1.5; the median restore, 0.35; one checkpoint of 5 million rows, 1.4 |
| Silent worker during a publication, to the first publication | 17.1 | 3.7 | The timeout, 1.5; the commit, 0.12; one fence of 0.1; 16.6 million rows at the plain rate, 1.5, after their read from the store, 0.4 |
| Drain of 154 s of input, while 2 million events/s continue | 77 (5.8 million events/s) | 7.5 | 330 million records at the plain consumers' rate, 3.3; then one checkpoint of 30 million rows, 4.2 |

### Phases

Milliseconds since the trigger, when 50%, 90% and all of the workers had ended the phase. Steady is the median of 10 checkpoints after the drain; the others are one checkpoint each.

| Phase | Steady | Close | Drain, 31 million rows |
| --- | --- | --- | --- |
| Trigger received | 4, 11, 26 | 8, 22, 144 | 7, 12, 64 |
| Barrier sent | 6, 15, 38 | 11, 36, 213 | 9, 15, 94 |
| Meters aligned | 76, 100, 176 | 263, 276, 950 | 138, 147, 342 |
| Timers fired | 76, 100, 176 | 823, 979, 1,310 | 138, 147, 342 |
| Meters copied | 99, 147, 307 | 842, 1,008, 1,391 | 227, 305, 1,054 |
| Feeders aligned and copied | 218, 228, 288 | 1,326, 1,351, 1,395 | 359, 366, 384 |
| Uploaded and acknowledged | 522, 743, 994 | 2,277, 2,833, 3,484 | 1,668, 2,785, 3,191 |
| Saved | 1,035 | 3,525 | 3,260 |
| Transaction begun | 1,042 | 3,520 | 3,371 |
| Shards written | 1,533, 1,769, 2,022 | 6,406, 7,964, 9,941 | 6,096, 7,661, 13,114 |
| Committed | 2,551 | 10,504 | 13,733 |

| Milliseconds since the worker fell silent | Between publications | During a publication |
| --- | --- | --- |
| Detected | 2,428 | 1,726 |
| Restored | 2,803, 2,971, 3,350 | 2,043, 2,146, 2,425 |
| Sink fenced | 4,318 | 11,789 |
| First new checkpoint saved | 5,549 | 4,664 |
| First publication | 8,307 | 17,096 |

| Request, ms: median, slowest 1% | Steady | Close | Drain |
| --- | --- | --- | --- |
| Store `PUT` | 229, 700 | 817, 1,934 | 1,013, 2,734 |
| Kafka produce | 43, 466 | 118, 1,617 | 62, 1,232 |
| Kafka fetch | 7, 76 | 8, 507 | 7, 393 |
| Kafka metadata | 11, 109 | 17, 290 | 13, 191 |

### Shares of CPU time

Up to the 90%, in percent, as the mean over the machines. Sending is Weir's network, fetch and writer threads, and all CPU time outside Weir, which is the kernel and the tunnel. Computing is the rest of Weir.

| | Computing | Sending | Disk | Withheld | Waiting | For what |
| --- | --- | --- | --- | --- | --- | --- |
| Workers, steady | 5 | 13 | 0 | 11 | 71 | Input, the store and the brokers |
| Workers, close, until uploaded | 17 | 17 | 0 | 12 | 54 | The store, which is 73% idle between its bursts |
| Workers, close, writing | 7 | 17 | 0 | 13 | 63 | Produce responses |
| Workers, the whole drain | 7 | 15 | 0 | 11 | 66 | Sources had no credit for 30% of the time, and the meters' tasks for 20%; they were busy for 1 and 3% |
| Brokers, steady | 42 | | 1 | 13 | 45 | |
| Brokers, close, writing | 52 | | 1 | 17 | 30 | The next request of a writer, or a follower |

### Plain clients on the same servers

| Load, with nothing else running | 50%, 90%, last, in ms | Rate until the last |
| --- | --- | --- |
| 120 stock producers, 2 million of the job's rows, median of 5 | 108, 217, 372 | 5 million rows/s |
| The same, 30 million rows, median of 3 | 1,028, 1,895, 2,695 | 11 million rows/s |
| The same, 150 million rows | 4,574, 8,320, 10,789 | 14 million rows/s; the brokers were still 48% idle |
| 128 stock consumers, the whole input | 6,031, 8,438, 12,223 | 99 million records/s |
| 128 uploads of 1 MB, median of 3 | 237, 343, 378 | |
| 1,024 uploads of 8 MB | 9,798, 10,495, 10,890 | 750 MB/s; the store was 9% idle |
| 1,024 downloads of 8 MB | 4,324, 5,668, 6,621 | 1,240 MB/s; 11% idle |

The producers waited for all replicas, but used no transaction, and their topic lacked `flush.messages=1`. Their figures are therefore a lower bound, and the probe now sets that.

### Why the last were last

- **Shard writes: a slow broker.** The last writers had the median row count and idle cores. They waited for one of a few brokers, as leader or follower: one was 80% busy where others were 40%, and others lost 35 to 55% of their time.
  Single confirming requests took 1 to 4 s. A shard takes 10 to 20 requests in sequence. Weir reaches 28 to 48% of the plain producers' rate, so the brokers alone are not the limit.
- **Alignment and copy: a slow worker.** One machine, with 60 to 80% withheld, was last in 6 of 10 steady checkpoints. It had the median number of records, and was not excluded.
- **Upload: the store.** No worker or server was last often. The median upload is as slow as a plain one, and a close needs 1.3 s of the store's whole rate. The many `HEAD` requests were [probes, not hedges](frozen-store.md).
- **Fencing during a publication: one worker's serial requests,** with two gaps of 3.9 and 2.8 s, before it initialized the producer.

The machines mostly wait, so the gains are in coordination. The commit is 450 ms of serial requests, during which nothing is written. In 44% of the steady writes, the writer first asks all 40 brokers for metadata,
which makes 3.4 metadata requests for each produce request. The second shuffle carries 0.84 records for each event, and adds 110 to 140 ms to a checkpoint. Timers, the copy, the save and the restore are small.
