# Short checkpoints on 200 workers

docs/capacity.md describes the cluster and the load. At 4bcc293, without aged state, the worst steady lag at a 1 s interval was about 6 s, and 11 to 12 s through a silent worker.
All runs below are one job, which was aged at 52558b3 and restarted on newer builds. Each run has all redesigns that had landed, so none isolates a gain.
`weir verify` accepted its 2,688 commits, 402,588,440 records and 386,595,126 rows.

| Run | Commit | Seconds | Caches | Result: worst lag in seconds |
| --- | --- | --- | --- | --- |
| 1 | 205b6a2 | 165 | All empty | Collapsed: 153 and rising. The store was at 95% CPU, uploads took 17 to 23 s, and hedges multiplied the writes by up to nine |
| 2 | cc64c34 | 150 | Warm | 1.9 to 2.5 after the first minute, and 4.2 once, from commits of 2.2 and 2.7 s |
| 3 | cc64c34 | 240 | Warm | Worker cut off 4.5; leader frozen 7.5; store server frozen 22.8; a commit of 9.5 s with a frozen broker; 3.4 once without a fault |
| 4 | 5b3d0c3 | 450 | A third useless | 24 at the start; 2.5 to 4.4 for five minutes; the close 6.8; 6.0 once, with slow writes at six brokers at once |
| 5 | 5b3d0c3 | 240 | Warm | Worker frozen 4.4; link at 2 Mbit/s 4.9; leader 9.1; broker 5.6; store server 15.6 |
| 6 | 3d1d4b3 | 555 | Nine tenths useless | 76 at the start; 3.5 to 7.5 for three minutes; the close 7.9; workers 6.0, 7.3 and 6.9; store server 26.8; leader 8.0 and 5.5 |
| 7 | 3d1d4b3 | 195 | Warm | 1.8 to 2.3, and 3.2 once in the first minute; workers frozen 4.7, 7.0 and 4.3 |

No recovery happened without a fault, also in four cold starts. Two machines disappeared unplanned in run 6.
The last two source changes, 1ea39a1 and a034293, did not run on this cluster.

## What limits it

- **Placement is forgotten when every process restarts.** The first placement follows the workers' names. In run 4 one worker joined late, which shifted the tasks of 71 others,
  and in run 6 those of over 180. Their caches were useless. Keeping that one worker out before run 6 was meant to preserve the placement, and did not. A worker should keep
  its task list beside its cache, and report it.
- **Cold reads.** A range read of 8 KiB costs MinIO 0.93 MB of traffic (state-downloads.md), so the late readings alone nearly fill the store's network.
- **The upload** of about 20 MB, times 4/3, takes 0.5 s through eight tunnels. Fewer state bytes (19 to 12 MB) did not shorten it, so the requests count too.
  Uploads for neighboring workers were rejected by calculation only.
- **The close** stages and uploads 3.3 million rows in one checkpoint: 3.5 s to save and 1.7 s to publish in run 4. It was never measured with warm caches.
- **Rare slow commits** wait for several brokers at once. The hosts withheld 2 to 20% of the servers' CPU time, which is the suspect.

`weir lag` takes no sample while a broker that it asks is frozen, so those figures come from the checkpoints' times.
