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

## Full state, at dfc50b34

One run of the same shape with 1.33 TB of state; [production-shape.md](production-shape.md#the-answer-at-full-state) describes it. The store had 82 servers without mirroring instead of 16 with it, and hosts withheld 7 to 10% instead of 11 to 17%.
**The gains below are therefore not those of the engine alone.** The plain clients were not repeated, so the limits use the rates above. No backlog was drained.

| | Measured, s | Limit, s | How the limit is counted |
| --- | --- | --- | --- |
| Steady checkpoint of 2.0 million rows, trigger to publication | 0.94 | 0.46 | 4 hops of 2 ms; the median upload, 0.035; the save, 0.03; plain producers, 0.37; 3 commit requests of 0.006 |
| Close, 32.0 million rows | 4.6 | 3.5 | Timers, 0.24; 1,249 MB at 47 MB/s for each store server, 0.32; plain producers, 2.9; save and commit, 0.05 |
| Silent worker, to the first publication | 6.5, 5.6, 6.5 | 2.6 | The timeout for silence, 1.5; the median restore, 0.2; one checkpoint of 5 million rows, 0.9 |

| Milliseconds since the trigger: 50%, 90%, last | Steady, median of 30 | Close | Slowest of the backfill, 15.4 million rows |
| --- | --- | --- | --- |
| Trigger received | 1, 3, 20 | 2, 4, 12 | 10, 14, 36 |
| Meters aligned | 48, 62, 105 | 31, 51, 91 | 127, 137, 505 |
| Timers fired | 49, 62, 105 | 269, 363, 429 | 128, 139, 517 |
| Meters copied | 60, 80, 144 | 276, 372, 440 | 157, 191, 554 |
| Feeders aligned and copied | 144, 154, 183 | 439, 444, 458 | 528, 536, 555 |
| Uploaded and acknowledged | 191, 238, 349 | 485, 622, 781 | 555, 585, 800 |
| Saved | 383 | 820 | 930 |
| Transaction begun | 371 | 803 | 1,221 |
| Shards written | 537, 621, 778 | 2,030, 2,589, 4,027 | 2,027, 3,153, 13,578 |
| Committed | 940 | 4,597 | 14,000 |
| Store `PUT`: median, slowest 1% | 35, 142 | 42, 318 | 39, 206; `GET` 14, 176 |
| Kafka produce: median, slowest 1% | 13, 201 | 38, 646 | 40, 952 |
| Workers: computing, sending, disk, withheld, waiting, in percent | 4, 13, 0, 7, 76 | 8, 15, 0, 7, 70 | 8, 19, 0, 6, 67 |

| Milliseconds since the fault | Silent worker | Destroyed machine, during a publication | Silent worker | 42 silent workers | All processes, on empty disks |
| --- | --- | --- | --- | --- | --- |
| Detected, or the new leader's epoch | 1,512 | 1,858, with about 1 s of uncertainty | 1,584 | 1,451 | 8,768 |
| Restored | 1,691, 1,774, 2,049 | 2,025, 2,097, 2,279 | 1,766, 1,847, 2,370 | 2,071, 2,236, 2,467 | 11,144, 11,877, 12,771 |
| Sink fenced | 2,331 | 4,557 | 2,946 | 2,279 | 12,918 |
| First trigger | 3,072 | 3,282 | 3,396 | 3,472 | 13,782 |
| First publication | 6,514 | 5,646 | 6,473 | 5,682 | 14,391 |

### What stands in the way

- **One slow broker sets every large publication.** The tail from 90% to the last writer is 1.4 s of the close and 10.4 s of the backfill's slowest checkpoint. Those writers waited for brokers that lost 55 and 66% of their time, and one produce request took 10 s.
  One broker was last in 12 of 30 steady checkpoints. The next publication cannot overlap that tail.
- **The backfill starves the sources.** They had no credit for 41% of its first minute and 26% of the rest, while the meters' tasks were 3% busy. The lag was 15 s before that slow publication began.
  The tasks that had just moved read their history from the store, and a send window follows its slowest receiver; that was inferred, and [proved wrong](backfill-credit.md).
- **Every recovery waits 1.0 s between its last restore and its first trigger,** because [some partition missed its replay target](first-checkpoint.md). The first checkpoint then takes 0.8 to 1.6 s to save, four times the steady one.
- **Alignment follows the worker that loses most time to its host,** at 45 to 75%, with the median number of records.

The send window's change removed the steady lack of credit: the meters' tasks went from 11% to 0%, and the sources from 6% to 0%. Metadata requests fell from 1,400 to 190 a second.
The median steady writer takes 0.15 s for 2 million rows, against 0.4 s for 3.3 million, with 710 produce requests a checkpoint against 790.

## Full state, at 53533413

[production-shape.md](production-shape.md#the-answer-at-53533413) describes the run. Its caches were still filling, and hosts withheld 10 to 11% of the workers' CPU time, so its ordinary checkpoints are slower than those above. The last column is [200 one-core workers](test-scale.md#the-third-series), at a7781eba.

| Milliseconds since the trigger: 50%, 90%, last; medians | 2.1 million rows, 40 checkpoints around a restart | Backfill, 4.3 million rows, 50 checkpoints | 200 workers, 0.2 million rows, 30 checkpoints |
| --- | --- | --- | --- |
| Trigger received | 2, 8, 97 | 3, 9, 88 | 2, 4, 14 |
| Meters aligned | 146, 170, 298 | 141, 195, 341 | 51, 56, 101 |
| Meters copied | 161, 213, 371 | 170, 226, 477 | 54, 64, 127 |
| Feeders aligned and copied | 349, 376, 433 | 402, 414, 477 | 128, 134, 157 |
| Uploaded | 410, 478, 689 | 457, 549, 866 | 266, 331, 361 |
| Saved | 743 | 906 | 405 |
| Shards written | 892, 1,039, 1,185 | 1,115, 1,190, 1,470 | 465, 481, 504 |
| Committed | 1,477 | 1,786 | 637 |
| Kafka produce: median, slowest 1% | 36, 259 | 58, 392 | |
| Sources without credit | 3% | 32% | |

| | Measured, s | At dfc50b34, s | Limit, s, as counted above |
| --- | --- | --- | --- |
| Close of 35 million rows: save, and then publication | 1.1 and 2.4 | 0.8 and 3.8 | 3.5 together |
| Slowest publication of the backfill | 2.5, for 37 million rows | 13.1, for 15 million | 3.4 for 37 million, at the plain LZ4 producers' rate |
| Silent worker, to the first publication | 6.1 | 6.5, 5.6, 6.5 | 2.6 |
| Drain of 5 minutes | 62 | Not run | 60 meets the target |

| Milliseconds since the last answer | Silent worker | Silent leader | 42 silent workers |
| --- | --- | --- | --- |
| Detected, or the new term | 1,731 | 1,250 | 1,243 |
| Restored | 2,378 | 2,564 | 1,884 |
| Sink fenced | 2,549 | 2,212 | 2,788 |
| First trigger | 3,379 | 3,102 | 2,417 |
| First new checkpoint saved | 4,190 | 4,342 | 5,243 |
| It is published | 6,093 | 5,116 | 6,871 |

### What stands in the way

- **The brokers no longer set the lag.** With zstd and without the follower's repeated fetches, no produce request of the backfill took over 1.1 s.
- **One slow worker starves the backfill.** Sources had no credit for 32% of the time, while the meters' tasks were 4% busy. The four tasks of one worker, whose host withheld 53% of its time, caused 41% of the 39,709 late credits, and the delay was in their queues.
  The rule for slow workers moved another worker's tasks first, 15 s into the backfill, and reached this one 76 s later. The lag had by then fallen from 33 s to 3 s, 65 s after the backfill began.
  While the job was behind, checkpoints grew to 5 to 7 s apart.
- **The first trigger still waited 1.0 s** after the silent worker's restore, and 0.5 s after those of the other two faults. The longer listen queue did not remove that wait, and its cause here is unknown.
- **The drain waits for credit.** Sources had none for 44% of the time, while the workers were 53% idle and the brokers 54%. The late credits were spread over many tasks, with a median of 0.5 s in their queues.

## Three days of state, at bc513d5b and 203bead4

[production-shape.md](production-shape.md#the-answer-at-bc513d5b-and-203bead4) describes both runs, before and after the changes to [credit](transient-queues.md), [the store's load](store-load.md), [recovery](recovery-warm-up.md) and [publication](steady-publication.md).
Their machines differ, so a gain of a few tenths of a second proves nothing. The plain clients were not repeated, and the limits are those above.

| | Before, s | After, s | Limit, s |
| --- | --- | --- | --- |
| Steady checkpoint, trigger to publication; medians | 1.72 | 1.21, 1.73, 1.28 | 0.46 |
| Backfill checkpoint of 4 million rows; medians | 1.39 | 1.34, 1.37 | 0.9 |
| Silent worker, to the first new publication | 4.6 | 3.3, 3.1, 3.1 | 2.6 |
| Silent leader, to the first new publication | 7.1 | 5.2, 5.5, 3.4 | 2.6 |

| Milliseconds since the trigger: 50%, 90%, last; medians | Steady before, 21 checkpoints | Steady after, the third 30 | Backfill before, 189 | Backfill after, the first 307 |
| --- | --- | --- | --- | --- |
| Trigger received | 2, 5, 47 | 2, 4, 27 | 2, 4, 31 | 2, 4, 22 |
| Meters aligned | 101, 143, 260 | 64, 77, 133 | 79, 95, 192 | 58, 78, 166 |
| Meters copied | 120, 189, 337 | 73, 99, 161 | 90, 116, 241 | 68, 97, 201 |
| Feeders aligned and copied | 315, 346, 396 | 170, 188, 200 | 223, 239, 277 | 198, 209, 241 |
| Uploaded | 413, 552, 690 | 266, 343, 446 | 320, 436, 618 | 300, 387, 499 |
| Saved | 734 | 510 | 682 | 564 |
| Shards written | 897, 1,009, 1,359 | 592, 763, 938 | 835, 935, 1,096 | 700, 803, 992 |
| Committed | 1,721 | 1,283 | 1,390 | 1,335 |
| The slowest checkpoint's commit | 7,502 | 1,960 | 3,192 | 2,566 |
| Store `PUT`: median, slowest 1% | 72, 391 | 87, 277 | 72, 343 | 87, 248 |
| Kafka produce: median, slowest 1% | 38, 254 | 59, 355 | 34, 238 | 61, 294 |
| Sources without credit | 5% | 0% | 8% | 2% |
| Workers: Weir, kernel and tunnel, disk, withheld, waiting, in percent | 13, 10, 0, 6, 71 | 8, 9, 0, 4, 78 | 12, 10, 0, 8, 71 | 11, 10, 0, 4, 75 |

With shared leaders, a checkpoint has 40 to 60% fewer produce requests, so their times do not compare.

| Milliseconds since the decision | Silent worker before | After | Silent leader before | After | Upgrade before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Last answer, or new term | -1,485 | -1,235, -1,493, -1,242 | 1,341 | 1,350, 1,303, 1,325 | | |
| Deployed | 56 | 60, 64, 56 | 1,792 | 2,076, 1,507, 1,488 | 2,353 | 664, 657, 504 |
| Restored | 616 | 309, 235, 190 | 3,695 | 2,448, 1,882, 1,878 | 2,820 | 961, 947, 792 |
| Sink fenced | 462 | 603, 624, 818 | 2,625 | 3,734, 2,633, 2,195 | 3,453 | 1,233, 1,341, 1,342 |
| First trigger | 1,617 | 603, 438, 451 | 4,704 | 2,763, 2,644, 2,190 | 3,819 | 1,421, 1,381, 1,383 |
| It is saved | 2,350 | 1,418, 1,046, 967 | 6,423 | 3,841, 3,908, 2,709 | 4,965 | 2,086, 2,390, 2,131 |

The wait before the first trigger, 1.0 s each time before, was 0.2 to 0.3 s after a silent worker, and 0.3 to 0.8 s otherwise.

### What stands in the way

- **Steady lag is one interval plus the time to the commit,** so 2.2 s needs every commit within 1.2 s. The median already takes that. The second half is the brokers': the last writer waited for a broker whose host withheld 41 to 70% of its time in most checkpoints.
  In the phase that lagged 3.9 s, one such broker was last in 20 of 24. The commit then takes another 0.3 to 0.5 s. Weir cannot move a partition's replicas away from a slow broker.
- **The first half waits for the slowest worker,** which was again one with 40 to 60% withheld and the median work. It aligns, copies and uploads 55 to 100 ms after the 90%. No rule moves it, because the job is not behind.
- **After a silent leader, the fence is last.** It took 1.7, 1.1 and 0.7 s after the deployment, and a checkpoint that was saved before the fault waited for it. It is 30 to 45 [requests in sequence](kept-connections.md).
- **An upgrade is serial.** From the savepoint's trigger to the next version's first one, 2.5 to 3.1 s pass, and that checkpoint needs another 1.6 s or so.
- **The first minute** peaked about 10 s after the load began, in JVMs that had processed only one round. Later in that minute the lag was 2.0 to 2.7 s, although the caches were still filling. The share of the JIT was not isolated.
