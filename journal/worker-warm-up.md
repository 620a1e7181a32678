# Warming up a new worker

**Problem.** A spare that replaced a killed worker published four times as late as a worker that had run the job before. Nearly half of its CPU time went to the JIT, and much of the rest to loading Kafka's classes.

**Method.** One task, 50,000 meters, Kafka and MinIO, a 1 s interval, verified output. The spare had `-XX:ActiveProcessorCount=1` but was not pinned, and had an empty disk. The times are from the
leader's recovery log, in ms since its decision, in alternating trials at a load average of 60 to 90.

| Spare | Start of the process | Restored | First publication | Output caught up | Its CPU time until then |
| --- | --- | --- | --- | --- | --- |
| With the start-up cache | 2,100, 2,200, 2,300 | 1,204, 1,459, 976 | 1,709, 2,272, 1,828 | 2,526, 2,551, 2,712 | 2,860, 2,540, 3,380 |
| **And `--warm-up`** | 10,500, 9,200, 9,000 | 391, 340, 294 | 766, 648, 660 | 887, 721, 727 | 1,230, 920, 970 |
| Had run the job, and had its older tables on disk; one trial | | 259 | 441 | 538 | |

The first publication takes 1.5 to 1.7 times a warm worker's, so the target of 1.3 **is missed**. The compilers still take nearly half of the CPU time, and the restore, the S3 client and Kafka's lambdas are cold.

| Part | Its own gain, in CPU time of the recovery; single trials |
| --- | --- |
| A job of 300,000 CSV records in a private engine, and a wait for the compilers | 2,500 to 1,580. With a profiler 1,930 |
| Linking the classes of Kafka and of the exchange | With a profiler 1,930 to 1,560. The fetcher's part fell from 347 to 72 |

## Options

| Option | Verdict |
| --- | --- |
| Warm up by default | Rejected: each start takes 7 s more, also where no other worker can run the job. The files in `deploy/` turn it on |
| Train the start-up cache on a worker with Kafka and S3 | Not built. In an earlier experiment it moved the first publication only from 1,806 to 1,751 ms, or to 1,651 with method profiles, and each build would need servers |
| No start-up cache | 2,397 ms in that experiment. A cache does not survive a plain copy, so the host scripts now check it and create it again |
| The C2 thread at nice 19 | It gave 1,182 ms in that experiment. Rejected: a process cannot raise the priority again, and a saturated worker would stay in slow code |
| Rescale the private job, to warm up the restore | Tried, but no rescale took effect before the job finished. Removed: at most 130 ms remain in the restore |

Not measured: whether the type profiles of the private job slow down a later one.
