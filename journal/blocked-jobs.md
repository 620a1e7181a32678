# A blocked job and the other jobs of its workers

**Problem.** In the [independent check](independent-check.md) (finding 11), one job waited for its sink, and the others on its workers read about 75 records/s.
Changed rows could fill a third of the budget, summed over all jobs, and beyond that every store with a change stopped. Only a checkpoint releases
changed rows, and a job with two unpublished checkpoints takes none. `SharedBudgetTest` reproduced it: beside a blocked job, a store needed a
checkpoint after 1 row, and alone after 31,548.

**Decision.** Half of the third is reserved for the jobs in equal shares. A job stops when it is above its share and the third is taken, where the unused part
of each share counts as taken. For one job that is the old rule. The budget decides when a store reports its changes, so a task still reads one volatile field.

## Options

C is the third, and n the number of jobs. Only the chosen option was built; the figures are calculated.

| Option | A large job beside idle ones | A job beside a blocked one | All changed rows, with one blocked job |
| --- | --- | --- | --- |
| One sum, as before | C | Nothing | C |
| A fixed C/n for each job | C/n | C/n | C; below 2 C if the others start later |
| Stop above C/n only while the sum is above C | C | C/n | Below 2 C |
| **Reserve C/2n for each job** | Above C/2 | C/2n | C; below 1.5 C if the others start later |

- A snapshot copies its rows, so only 1.5 C fits into the budget of 3 C, and that ignores the rows' index. If jobs start and block one after another, the k-th adds C/2k.
- Rejected: further checkpoints for a blocked job. Each adds staged output, so the job would have to stop its intake first; that changes the protocol.
- Rejected: restarting a blocked job without its changes. An outage of a sink would then cost a recovery.
- The cost: a large job beside four small ones now has 0.6 C.

## Real processes

Two workers with 2 task threads, `--state-memory 96m` and 1 GiB of heap, and a directory as the snapshot store. Each meter job reads
`generate://?meters=100000&rounds=1000000&step=15s&skew=0.01` as fast as it can, with 4 tasks and a 10 s interval. One writes to PostgreSQL, which was stopped for about 160 s;
the others discard their output. **The machine was overloaded** (load average 13 to 89 on 32 cores). The second and third runs of both builds ran at the same time.

| Million records/s of the first healthy job | Before (`81f0739`) | After (`8d812d7`, then twice `bf5fad1`) |
| --- | --- | --- |
| Both jobs run, 20 s | 4.5, 4.8, 4.5 | 5.3, 4.3, 4.2 |
| The other job is blocked, 60 s | 1.7, 1.2, 1.4 | 7.4, 6.7, 7.9 |
| And a third job has started, 60 s | 0.74, 0.34, 0.81 | 1.39, 0.56, 1.18 |
| The third job in that phase | 0.87, 0.33, 0.74 | 1.36, 0.60, 1.21 |
| All three run, 20 s | 1.8, 2.6, 2.2 | 2.7, 2.5, 2.3 |

- **The old build did not fall to 75 records/s here.** It took 4 to 9 checkpoints a second, each of 90,000 to 200,000 records.
- **A reserved share can be too small for full speed.** With three jobs it is 4.7 MiB, and a checkpoint covered 160,000 records, against 2.6 million with 7 MiB.

## Other shared resources

| Resource | Finding | Change |
| --- | --- | --- |
| Staged output | Each job could stage a quarter of the heap for each of three checkpoints. With three blocked jobs, two healthy ones, 256 MiB of heap and `--state-memory 1g`, both workers ended with `OutOfMemoryError` | The limit is divided among the worker's jobs. All five jobs then ran without a recovery. One run each |
| Unchanged rows of a running job | Blocked tasks wake for each flush, and evict | None |
| Unchanged rows of a restore that waits for its input | Up to three quarters of the budget, and tasks that had not started never evicted | They evict at each tick. In `BlockedJobTest`, 936 kB fall to 107 kB |
| Background downloads | Such a restore paused them for all jobs, without a limit | 2 minutes |
| Disk cache, table indexes | Evicted whichever job owns them. A download still needs room beside the tables in use, also those of a blocked job | None |
| Exchange | Credits belong to one attempt, and a receiver never stops reading its connection | None |
| Threads, locks | A blocked task returns its thread. Each attempt calls its sink in its own event loop, on the unbounded pool | None |
| Lookups, compactions, downloads, S3 connections | Held only during calls to the snapshot store, which all jobs need. Staged output is read whole before the sink gets it | None |
| Coordinator | Retries and publications belong to one job, and run off the event loop | None |

The rows without a change are from reading the code.

A review then calculated that two jobs that block one after the other could hold 9/8 of the heap, because the first keeps what it staged under its larger limit.
Saved output is in the snapshot store too, so its copies are now dropped when the limit is divided; that case needs 5/8.

A blocked job also kept its unsaved output, about 0.8 of the heap for ten jobs that start and block one after another. It [now spills](bug-K20-blocked-jobs-fill-heap.md).
