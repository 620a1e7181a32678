# The production shape on separate machines

The shape is 128 two-core workers, 512 tasks and partitions, 30 million meters and 2 million events/s, with 40 two-core brokers.
One run of 2600439c was exact, but its worst lag was 12 s when steady, 32 s at a close and 43 s through a silent worker, and a backlog drained at about 1 million events/s.
The targets are 4 s, 10 s, 10 s and 10 million events/s.

## The question

The send window (paused-workers.md), the data path and the publication have changed since. `bin/benchmark headroom` imitates slow hosts on one machine,
with 20 workers, 4 brokers and loopback links. It cannot have 128 workers' links, the slowest of 128 writers and 40 brokers, or the cores for 10 million events/s.

**With 128 workers, 512 tasks and 40 brokers on real links, what are the lag and the drain rate now, and which phase limits them?**

A smaller cluster does not answer that, because each phase of a checkpoint waits for the slowest of these processes. Small state suffices, so the state is not aged.
`deploy/hosts/run-load-test` is the test, and its defaults are this shape.

## The answer, at 2854be21

One run, with small state and no TLS to Kafka or the store. `weir verify` accepted 1.72 billion records, and no recovery was without a fault.

| | Result | Target |
| --- | --- | --- |
| Steady lag | 2.6 s median, 8.0 s worst | 4 s: **missed** |
| Close | 15.2 s; one publication of 34 million rows took 7.2 s | 10 s: **missed** |
| Silent worker; never the committing one, and not timed before a save | 8.1, 9.1 and 7.3 s; fencing the sink took 1.6 to 4.5 s | 10 s |
| Drain of 238 s of input | 8.1 million events/s, and 9.9 with the live input | 10 million: **missed** |

Slow writes followed the brokers that lost most CPU time to their hosts. In the drain, sources lacked credit at a quarter of the CPU. `weir stop` took 72 s.
[time-breakdown.md](time-breakdown.md) has a second run, with the time of each phase.

## The question at full state

**With 3,360 windows for each of 30 million meters, do the import, the store and the commands work, and what does the state add to the lag of each fault?**

The import's shuffle, the listings and the refill of all caches grow with the number of objects and servers, so only the full size answers that.
One sixteenth of it runs first, with the same state on each worker, to size the store and time the import.

## The answer at full state

The table has the figures of one run of 20 minutes, and [time-breakdown.md](time-breakdown.md) their causes. `weir verify` accepted 977 commits, 3,138,925,446 rows and all 3,076,465,850 generated records. The generators kept their pace. No recovery was without a cause.

| Case | Worst lag, s | Target, s |
| --- | --- | --- |
| Steady, with full disk caches, for 30 s; the median was 2.0 | 2.6 | 4 |
| Steady in the first 3 minutes, while the caches fill; the median was 3.4 to 3.7 | 9.1 | 4: **missed** |
| Quarter-hour close | 6.4 | 10 |
| A worker is silent; the second time, its machine is destroyed | 12.1, 7.1, 8.6 | 10: **missed once** |
| A backfill doubles the load for 5 minutes, 15 s after that loss; the median was 5.6 | 31.6 | 10: **missed** |
| All workers restart, 16 every 40 s | 11.1 | 8: **missed** |
| An upgrade to a new jar | 9.1 | 8: **missed** |
| 42 workers are silent together, and stay away | 9.5 | 20 |
| All workers and coordinators start on empty disks | 28.7; the first publication after 14.4 | 30 to the first publication |

`weir savepoint` took 8.6 s, `weir upgrade` 13.3 s, and `weir stop` 11.8 s. The output was 110 MB/s, with LZ4.

- **The build** was dfc50b34, with `OpenWindows` as it was before a725c569. The import had started before that commit changed the type of a state, and the job rightly refuses such an import.
- **The size** is the specified 30 million times 3,360 windows, but 1.33 TB and not 2, because a generated window has one reading.
- **The store** had one set of four directories on each of 82 servers, without parity. Mirroring would have needed twice the machines. The brokers had `replica.fetch.max.bytes=8388608`, whose own gain is unknown.
- **The import** took 111,000 CPU-seconds, or 0.91 million windows for each, against a target of 2 million. Reading took 159 s on the mean machine and 268 s on the last, building 588 and 857 s, and the manifest and cleanup 131 s.
  31 shards and the last step had to be repeated for [an abandoned upload](import.md#faults-that-tests-found). The submission took 22 s.
- **The first silent worker** came 20 s after the rolling restart's last switch, with a lag of 4 s.
- **After the start on empty disks,** the lag was below 4 s after 54 s. It rose to 16 s again when 140 tasks moved to 35 workers that had joined late, whose warm-up had not ended after 15 s.
- **Not run:** a drain, a silent leader, a frozen store server, a rescale, and repetitions of anything but the silent worker.

At one sixteenth of the size, with 8 workers and the same state on each, all 158.8 million records were verified and every target was met. The worst lags were 2.1 s steady and in a rolling restart, 3.9 s at a close, 2.6 s through a silent worker,
9.0 s in the backfill, 1.9 s in an upgrade, and 18.9 s for a start on empty disks. That suggests that the misses at full size come from waiting for the slowest of many machines, not from the state of each.

## The question after the changes to credit and publication

The sources now keep their credit through a backfill, and the brokers replicate half the bytes. Both changes answer misses that appeared only at full size: one sixteenth of it met every target.

**At full state, do the storm, the cache refill, the silent worker and the planned changes now meet their targets, and what do a drain, a silent leader and a rescale cost?**

## The answer, at 53533413

[docs/capacity.md](../docs/capacity.md) has the figures, and [time-breakdown.md](time-breakdown.md#full-state-at-53533413) their causes. **The backfill still misses by a factor of three.**
The silent leader, the rescale and the restart of one group met their targets, and the drain missed by 3%. `weir verify` accepted 385 commits, 1,814,725,403 records and 1,292,791,927 rows.
The generators kept their pace. The servers were as before, but without `replica.fetch.max.bytes`, and with larger listen queues and follower buffers.

**The run is weaker than planned.** It lasted 570 s instead of 1,140, and no case has three valid results:

- **The first 125 s are void.** The schedule started 53 s late, so its first faults coincided with each other and with the restart of three workers, and the generators wrote 105 s of input in 53 s.
  The lag reached 30.6 s. That lost the steady phase of a cold start, one close, one silent worker and one silent leader. The upgrade began there, so its 32.9 s include that backlog, and its switch came 3 s after the next silent worker was detected.
- **The disk caches never filled.** Workers still received 15 MB/s in the last minute.
- **Shortened:** the backfill lasted 90 s, and only 16 workers restarted. The backlog of 5 minutes was written in 75 s. Silent workers stayed away, but kept their disks.
- **Not run:** an upgrade alone, a savepoint without a stop, and a start on empty disks.

Five planned switches moved tasks off workers that got too little CPU time, three of them off the same one. The hosts of two of the three workers were seen to withhold over half of it. The rule is new in this build, and its gain is not isolated.

**The drain** took 62 s from `weir resume` to a lag of 4 s, for 603 million waiting and 125 million live records. The first publication came after 15 s: 5 s for the command, and 7.5 s for a first checkpoint that waited for the verification of its state.
Four checkpoints of 30 to 34 million rows then covered the backlog, and each was published in 1.9 to 2.6 s.

### What failed

- **More machines did not shorten the import.** It ran at 1559723e, on 171 machines with three threads instead of 128 with two. Reading took 138 s on the mean machine and 232 s on the last, and building 613 and 855 s, against 588 and 857.
  It took 136,000 CPU-seconds, or 0.74 million windows for each. While they read the rows, the machines were mostly idle, and a few store servers were 80% busy. The guess that the importers' cores were the limit was wrong.
- **A submission raced with `--share-tables`.** The import stored its marker only after the manifest and 80 s of cleanup. A submission in that gap began to copy 1.3 TB through one worker, and the leader repeated the copy on two more.
  `weir cancel` did not end those copies, so the three workers were restarted. That cost 7 minutes.

## The question after two rounds of fixes

About 130 fixes have added checks to each checkpoint, a full read to each savepoint and upgrade, and byte limits to the exchange. None of that has run on separate machines.

**With 128 workers and with 200, which phases set the lag of a storm, a loss and a planned change now, and what do the changes to them gain?**

Each phase waits for the slowest of these machines, and the store saturates only under all workers, so one machine does not answer that. The storm needs 72 hours of history, so `deploy/hosts/three-days.conf` imports no more.
Each shape runs once before the changes, with one result for each case, and once after them, with three.

## The answer, at bc513d5b and 203bead4

Both runs had 105 GiB of state, 40 brokers and 32 mirrored store servers. `weir verify` accepted 579 commits, 1,448,983,431 records and 1,498,069,174 rows of the first, and 1,598 commits, 4,537,259,029 records and 4,629,735,052 rows of the second.
The generators kept their pace. [time-breakdown.md](time-breakdown.md#three-days-of-state-at-bc513d5b-and-203bead4) has the causes.

| Worst lag, s | Full state, earlier versions | bc513d5b, once each | 203bead4 | Target |
| --- | --- | --- | --- | --- |
| Backfill just after a loss | 33.2, 31.6 | 14.7, in 180 s | 5.0, 3.6 | 8 |
| Silent worker | 8.7 to 12.1 | 6.9 | 5.0, 4.3, 4.3 | 6 |
| Silent leader | 8.7 | 8.6 | 6.2, 6.9, 4.5 | 6: **missed twice** |
| Upgrade | 9.1 | 9.8 | 4.4, 5.2, 5.3 | 5: **missed twice** |
| Rolling restart, 16 workers every 40 s | 11.1 | 10.3, for 48 | 4.5, 4.1, 3.6, for 32 each | 5 |
| Steady | 3.1 | 8.9, with two slow workers; about 2.4 in calm phases | 2.7, 3.9, 2.9 | 2.2: **missed** |
| First minute, with empty caches | 9.1 | 7.3 | 5.0 | 2.2: **missed** |
| Close | 6.0 | 4.8 | 5.6, 6.3, 5.2 | 5: **missed** |
| A store server is frozen for 12 s, while the caches fill | | 17.2 | Not run | 8: **missed** |

**What this does not show.**

- **The gains are not those of the changes alone.** The runs had different machines. Hosts withheld 6 to 8% of the workers' time in the first, and single workers lost over 80%; in the second they withheld 4 to 5%.
  The first run moved or excluded six slow workers, and the second none, so the new rules for those did not act. The first column has twelve times the state, and a refill that is twelve times as long.
- **The second of three storms was never written.** The generator's last segment spanned two storms, and kept the later one. Its phase had 2.0 million events/s instead of 4.0, which showed only after the run. A rehearsal with one storm had passed.
- **The close became slower,** if one result may be compared with three. Its cause was not looked up. After each close the load skips 7 minutes of event time, so each upgrade also met that jump.
- **Faults followed each other within 13 to 17 s,** and each upgrade's verification ran through the following restart, loss and half of the storm. Silent workers kept their disks, but stayed away until the next restart.
- 203bead4 lacks four later corrections: the bound on a sender's own bursts, the upper limit of slow store requests, the short timeout of a kept Kafka connection, and the exclusion for a second job. [The run on 200 workers](test-scale.md#the-fourth-series) has the first three.

| Step | bc513d5b | 203bead4 |
| --- | --- | --- |
| Submission: copy and verification of 103 GiB | 218 s | 174 s |
| `weir upgrade` | 33 s | 16, 20, 21 s |
| Verification beside the job | 1.1 GB/s, with no input | 0.4 GB/s under load; about 5 minutes |

At that rate, 1.33 TB would take 55 minutes on these 32 servers. `weir verify` took 2.5 minutes on a typical worker after the first run and 4.5 after the second. Over a minute of that is the scan of the imported bills, which every shard reads whole.
Two slow machines needed over 5 minutes after the first, while all others waited; the second time, idle machines repeated the shards of the 20 slowest.

### One worker's full density

One two-core worker at 203bead4 had 234,375 meters with 3,360 windows each, 9.8 GiB, at 15,600 events/s. Six mirrored store servers also ran the three brokers. Each step ran once, and `weir verify` accepted the job's 826 commits and 10,653,471 records.

| Step | Seconds | MB/s | Worst lag, s; 1.8 without it |
| --- | --- | --- | --- |
| Submission from the import | 135 | 78 | |
| `weir savepoint` | 59 | 178 | 1.7 |
| First `weir backup`, to the same servers | 381 | 28 | 1.8 |
| `weir stop` | 61 | 173 | |
| `weir restore`, on an empty disk | 137 | 77 | |

The restored job published 4 s later, and had read its 6 minutes of backlog within 30 s. Its output was not verified. Why the backup is three times as slow as the other copies was not looked up.

### A real power loss of the brokers

Three one-core brokers ran a job of bc513d5b at 40,000 events/s, with default flags. The input topic had `flush.messages=1`; Kafka's own topics did not.
All three lost their unsynced writes together five times, a minute or more apart, and one alone once. Each started again 2 s later.

`weir verify` accepted all 350 commits, 18,780,708 records and 18,601,069 rows, and the job never halted. Twice Kafka's transaction log had lost the last transaction; Weir aborted one and committed the other. The lag reached 16 to 28 s, and 6 s for the single broker.
Unsynced input and output topics were not tried.
