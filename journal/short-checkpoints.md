# Checkpoints of one second on 200 workers

At `4bcc293`, with 512 tasks on 200 one-core workers and 8 two-core MinIO servers, the upload of a 1 s checkpoint took 1.2 to 1.8 s,
and that of an empty one 0.6 to 1.2 s. The store got about five writes for each worker. Local figures below are from a shared 32-core machine
with a load average of 35 to 65, one run each.

## The floor

CPU time of one MinIO process with four drives (3+1), for each object. Several servers also pay for locks and for the shards between them.

| Object | PUT | Range GET | Listed | Deleted in a batch |
| --- | --- | --- | --- | --- |
| 1 KiB | 5.7 ms | 1.1 ms | 0.2 ms | 2.0 ms |
| 100 KiB | 9.0 ms | 2.8 ms | 0.2 ms | 2.2 ms |
| 500 KiB | 13 ms | 3.8 ms | 0.2 ms | 1.8 ms |
| 2.4 MB | 19 ms | 3.2 ms | 0.2 ms | 1.8 ms |

So 1,000 writes take the 16 cores at least 0.4 s, and 200 take 0.11 s. The old collector added 1,024 root reads and a listing, about 2 s of CPU.
The servers' network carries about 200 MB/s in all, and erasure coding adds a third: 28 MB of state and rows take at least 0.19 s.

## Requests

| Source of writes, for each worker | Before | Now |
| --- | --- | --- |
| A bundle for each keyed stage | 2 | One object for all stages |
| Staged output | 1 or more | At the start of that object |
| Compaction of small runs | About 2, calculated | The result waits on the heap and joins the next bundle |
| Nested roots | 2.5 in the first checkpoint after a recovery, before the bundle | 16 tasks of a function take their turn in each checkpoint |

`state-uploads.md` had rejected one object, because nothing is stored until the last stage has aligned, and because a small table keeps published
output alive. The first now holds only below 8 MiB: a full bundle leaves at once. The second is bounded by the number of small runs; see the last section.
Packed history never joins a bundle, because it would keep it for the whole retention.

On the cluster at `cc64c34`, with 30 GB of state and warm caches, a checkpoint took 204 writes, no read and 190 deletions. The upload took 475 ms (90th percentile 563,
worst 975), and manifest and save 52 ms (worst 94). That run also had the new exchange and publication, which removed the reads of staged output.

## Collection from differences

| Option | Verdict |
| --- | --- |
| Read every root and list, at most a tenth of the time | As it was. At 1 s it ran every ten checkpoints, and deleted 10,000 objects in a burst |
| A worker deletes what it releases | After a restore, workers share objects, and none of them knows the savepoints |
| Differences in the manifest | A new leader would replay a chain of manifests. It starts a new attempt anyway |
| **Differences in the acknowledgements, counted by the leader in memory** | Chosen. An attempt's first acknowledgement has all references, so no count outlives an epoch |

The rule for garbage is unchanged. Only its inputs are: candidates replace the listing, and counts replace the roots.
A wrong count would delete live state, so the simulator has mutations for it. One older mutation, `collect-compaction-retry`, then survived 9,000 seeds, because only a listing
sees such a table in time. With a listing at every collection, and a simulated store that rejects some writes at once, seed 1352 detected it, but only until the seeds moved.
The patch now skips the name of the first try instead, and seed 0 detects it.

## Bytes

A wrong guess: with 70 KB for each worker, bytes seemed irrelevant, and this change was dropped at first. The cluster then showed that the store's network limits the upload.

Retirement scanned a tree only if one snapshot changed an eighth of it. The meter job changes a fifteenth in a second, so compaction did all the work.
Now changes add up to a quarter between scans, and a resident tree with less than one obsolete entry for each row may have 40 runs instead of 8.
One store with 200,000 keys, for each changed row; the time covers copy, upload to a directory and compaction:

| Keys | Snapshots until all rows have changed | Bytes before | Bytes now | Nanoseconds before | Nanoseconds now | Runs before, now |
| --- | --- | --- | --- | --- | --- | --- |
| In turn | 5 | 42 | 42 | 670 | 610 | 6, 6 |
| In turn | 15 | 116 | 43 | 1,620 | 730 | 6, 18 |
| In turn | 30 | 134 | 43 | 1,830 | 1,080 | 7, 34 |
| In turn | 75 | 167 | 89 | 3,010 | 2,520 | 7, 22 |
| Random | 15 | 100 | 93 | 1,480 | 1,530 | 6, 8 |
| Random | 75 | 160 | 130 | 2,680 | 3,010 | 8, 14 |

A restore reads half the bytes in three times the tables. Two variants lost. A limit that followed the latest snapshot's size flapped, and gained nothing at 30.
Forty runs without the condition gave 59 bytes for random keys, but would let a job that rewrites the same fifth of its keys store nine times its state.

## The leader

With 200 generated acknowledgements of 4 KB, decoding takes 3 to 6 ms in all, spread over their arrival, and building and encoding the manifest 4 ms. So JSON stayed.
The manifest had 584 KB; gzip makes it 77 KB for 2 ms more. Manifests of differences would save little more, since every handle changes in every checkpoint.

## Not built

| Design | Why not |
| --- | --- |
| Several checkpoints in flight | The worst lag is the interval plus the slowest save and its publication. Overlap lowers it only if consecutive saves exceed the interval; then the store is the limit, and overlap adds to its queue |
| Eight workers share one upload | By the table above it saves 1.4 s of the store's CPU, about 90 ms. It saves no bytes, adds a hop of 1 MB, and a small table would keep eight times as much |
| Acknowledge unsorted rows | The large stage builds its tables while the next one aligns. Raw rows are twice the bytes, and the tables would be uploaded a second time |

## 20,000 checkpoints

`benchmarks/state/short-interval` at `9cfc60e`, before the change of retirement: 2 workers, 5 tasks of 5,860 meters, and 5.5 hours of event time. State grows by its closed windows.

| Checkpoint | State, MB | Store, MB | Objects | Largest root, bytes | Manifest, bytes | Writes | Worker CPU for a checkpoint and its input, ms | Recovery, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,213 | 4.3 | 11.9 | 92 | 3,295 | 5,828 | 2.9 | 19 | 158 |
| 6,109 | 6.5 | 20.9 | 106 | 4,082 | 5,680 | 2.9 | 12 | |
| 12,170 | 10.1 | 35.1 | 127 | 4,930 | 5,529 | 2.9 | 13 | |
| 14,021 | 10.4 | 17.7 | 102 | 3,498 | 5,373 | 2.9 | 13 | |
| 20,024 | 15.2 | 29.2 | 113 | 4,627 | 4,873 | 2.8 | 11 | 62 |

Bundles kept up to 12 MB of unused bytes for each worker. That fell when 16 windows were packed, and then rose again.

A second run, with the new retirement and the meter job's plain records, had 104 to 122 objects, roots of at most 5,764 bytes, and recoveries of 150 and 118 ms.
It uploaded 86 to 139 KB of state in a checkpoint, against 142 to 180 KB before. Roots and time maps make that gain smaller than the one for a single tree.

## Still open

The close of a quarter-hour is one checkpoint of 3.3 million rows. On the cluster it was saved in 3.5 s, once, while caches were refilled. Its bytes were not reduced.
