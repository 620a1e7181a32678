# Asynchronous calls

**Problem.** A function that waits 5 ms for a service holds a task thread, which limits four cores to about 800 records/s at any parallelism.

**Rule.** Results leave in input order, at their record's position. No watermark passes a waiting record, and a barrier waits for all of them.

| Option | Why not |
| --- | --- |
| Store the waiting records in the checkpoint, as Flink does | Needs a codec and operator state, and a rescale has no owner for them |
| A wrapper of the source's reader | Works only directly after a source, and a reader's position is known only between reads |
| Drain the calls before each watermark | The periodic flush would empty the pipeline many times in each interval |
| Block in the barrier's step | Holds a thread that other tasks share |
| **Each record holds the progress that was announced before it** | Chosen. Only a barrier empties the pipeline, so a checkpoint costs one call's latency in each stage that has calls |

Two graphs are refused. A union of a stream with its own delayed records would break the order of sequences in a shuffle. A call directly after a combiner would start at the barrier, when the combiner flushes.

The test harness runs on one thread in virtual time, and a job's future may complete on any thread. So the harness waits for each call in real time, and delivers the result after a random virtual delay.
A client that answers only full batches therefore times out there.

Single runs of `weir run` on 4 cores of a loaded machine, from four CSV files to a directory, with a 1 s interval and a call of 5 ms. Start-up counts, and each output had each row once.

| Calls for each task | Records | Wall s | Records/s |
| --- | --- | --- | --- |
| A blocking function | 8,000 | 12.5 | 640 |
| 100 | 200,000 | 5.0 | 40,000; the limit is 80,000 |
| 1,000 | 200,000 | 2.4 | 85,000 |
| 1,000 | 2,000,000 | 4.9 | 412,000; the limit is 800,000 |

Without the held progress, all six seeds of `AsyncCallTest`'s tests of order and windows fail.
