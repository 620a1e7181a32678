# Partial cuts

## Problem

Two cuts stalled a job until they healed. A leader that reached ZooKeeper but no worker kept renewing its record. A worker that
reached the leader but not the snapshot store or Kafka kept its tasks. Both look exactly like a fault that no replacement cures
(all workers are down; the server is down), and there a recovery or a change of leader only adds a rollback.

## A worker

| Option | Why not |
| --- | --- |
| Evict a worker that reports an outage while others report none | With one broker down, only the readers of its partitions report one. With the sink down, only the primary does |
| Every worker probes all the time | 1,000 workers would each open Kafka clients every few seconds, and an overloaded worker would time out and be evicted |
| **Probe only during a reported outage, and compare** (`CutOffDetector`) | Chosen |

The workers with an outage and up to three others run the same probe: the snapshot store, ZooKeeper, each input partition's leader,
each output partition's leader and the transaction coordinator. `discoverPartitions` was not enough, because any broker answers it; hence
`checkReachable`. Two rounds are not enough either: a server can fail in the first, between two workers' probes, and return in the second.
With three rounds of 4 s and the same passing worker, an outage for all covers the middle one.

An excluded worker keeps probing and returns after it passes. A fixed quarantine would stall the job again at each expiry.

## A leader

The leader cannot tell silent workers from dead ones, so the workers tell it: one that has not heard its leader for 6 s writes the term to
ZooKeeper, once. A leader that can run no job, has gained no worker for 5 s and finds its term there stops renewing its record. It does not
resign, so without a standby nothing changes. For 5 minutes it then needs 1.5 s longer to take over, so two cut-off coordinators
do not pass the term between them while a third waits.

When only a worker's frames were lost, it still heard pings and reported nothing for a minute. The leader now stops pinging a suspected worker.

## What the simulator found

Random seeds now include permanent cuts of a worker from a server (3% of seeds) and of a coordinator (3%). The first version failed 15 of 10,000.

| Seeds | Cause | Change |
| --- | --- | --- |
| 13 | A leader cut off from the snapshot store was noticed only through a running job, so submissions and resumes failed forever | The leader probes the store itself every 4 s (`LeaderStoreCheck`) |
| 2 | The only other worker was draining, so the cut-off one kept the tasks or the submissions | A cut-off worker is the very last resort; a submission goes to the worker with the fewest failed ones |

`PartialCutTest` also showed a fault that was there before: with the store down for all, each failed read of cold state restarted the job
(6 outages, 6 recoveries), and twelve failures at one record halt it. Such reads now wait (`RetryingReadStore`). The price is that a
read without a prefetch holds its task thread through the outage; no job on that thread could save a checkpoint then anyway.

## On real processes

`weir chaos --seed 7 --faults 8 --rate 2000 --meters 1000`, with its schedule changed by hand to these four cuts, each held until the job had
published; one loaded machine. The output was exact.

| Cut | Until the next publication |
| --- | --- |
| Worker from Kafka | 17 s; another cut healed after 1.3 s, when a checkpoint was published anyway |
| Worker from MinIO | 107 s, twice. The proxy accepts connections, so the worker first spent 93 s on five attempts |
| Leader from all nodes | 12 and 13 s |
| Leader from MinIO | 23 s, twice |

## Not covered

- A leader that reaches `--min-workers` workers keeps its term, even if a standby would reach more.
- A probe only reads. A worker whose reads pass and whose writes fail keeps its tasks.
- The 107 s were shortened later; see below.

A run of 100,000 seeds found two more stalls. At seed 84744 the worker that looks for new partitions was cut off from the source but read no partition, so no task reported
an outage, and a new partition was never read. A failed input check now counts as an outage.
At seed 80776, one of two workers was cut off, and the other still counted as a suspect for a publication that had failed long before, so no probe had a control.
An old failure is now forgotten when no control is left.

## A silent minority

The independent check's finding 3: a 40 s partition of the leader, a worker and one server of each kind stopped all output.

14 virtual machines of 1 to 4 cores with a tunnelled network, set up by `deploy/hosts`: 3 with a broker and a ZooKeeper server, 4 MinIO servers, 2 coordinators, 4 workers and a client.
One meter job read 20,000 records/s of 300,000 skewed meters, with a 2 s interval and a normal lag of 2.7 s. Partitions lasted 40 to 55 s, about 20 s apart.
Twice a second, the client wrote and read 1 MiB on the majority's MinIO servers and wrote to Kafka, which gives the servers' own outage.
Each row is one run, so the versions did not alternate. Times are seconds from the cut.

| Cut | Weir | Server settings | MinIO writes | Kafka | First commit |
| --- | --- | --- | --- | --- | --- |
| Minority | Old | Old | 22, 23, 23 | 9, 12, 8 | 23.6, 21.5, 21.2 |
| Minority | New | Old | 29, 23, 22 | 13, 11, 12 | 30.4, 21.6, 21.3 |
| Minority | Old | MinIO | 11, 11, 10 | 11, 12, 9 | 17.5, 13.5, 13.9 |
| Minority | New | MinIO | 11, 11, 11 | 9, 11, 11 | 11.4, 15.0, 17.8 |
| Minority | New | MinIO, ZooKeeper | 11, 11, 11 | 12, 11, 11 | 13.3, 11.2, 16.3 |
| The same; 32m state memory, 1% late readings | `434d3d0` | MinIO, ZooKeeper | 11, 11, 11 | 10, 11, 12 | 13.5, 13.2, **31.5** |
| Broker and ZooKeeper server | Old | MinIO | | 13, 12, 10 | 31.2 (the next at 41.7), 31.6, 27.3 |
| Broker and ZooKeeper server | New | MinIO | | 11, 11, 13 | **47.3**, 10.8, 13.8 |
| Broker and ZooKeeper server | New | MinIO, ZooKeeper | | 11, 11, 12 | 11.1, 11.6, 12.6 |
| The same, and a worker 3 s later | New | MinIO, ZooKeeper | | 11, 10 | 14, 10 |
| MinIO server | New | MinIO, ZooKeeper | 11 | | 11 |
| MinIO process paused for 48 s | New | MinIO, ZooKeeper | 50 | | 23, and the next at **51** |

`weir verify` found three of the runs with the new code exact (19.9 M records); the others were not verified.
The finding's 37 s in one restore did not recur with this lighter load. It fits the first cause below, which is an inference.

### Causes in the servers

1. **MinIO waits for a silent peer** until its pings time out, after 20 to 30 s. Some reads took 34 s, and a few writes hung until the partition healed.
   `MINIO_CONN_USER_TIMEOUT` sets `TCP_USER_TIMEOUT` on those connections. It cannot help with a paused process, whose kernel still acknowledges.
2. **ZooKeeper had no quorum** in the 47.3 s case. The server of the previous cut had not rejoined after 20 s, spent `initLimit` connecting to the leader that was then cut off,
   and needed 25 s more for an election. That did not recur in 11 cuts with the four new settings, but it had been only one in 19 without them.
3. **A transaction marker waits for the broker's `request.timeout.ms`.** The 31.5 s case was a cut just as a commit became visible. Reproduced on one machine, by pausing a broker before a commit,
   with an unreplicated transaction log: the next transaction began after 39.8, 41.0 and 40.0 s, and with `request.timeout.ms=5000` after 15.0, 17.3 and 14.8 s.
   With a replicated log the same pause showed no difference, probably because the markers then wait for the fencing. This setting was not measured on separate machines.

### Causes in Weir

1. **Requests to a fenced broker waited 10 s each**, one after another: on each cached route, and again if the metadata was still old at the retry.
   `FencedBrokerCheck` asks the other brokers while a response is overdue. A shorter timeout would also fail a broker that is only slow.
2. **Requests returned to a silent S3 endpoint every 30 s**, which cost a checkpoint 2 s each time. Only a background probe readmits it now (`S3EndpointMonitor`).
   A process still pays 2 s once, at its first request to that endpoint. Probing all endpoints all the time would avoid that, at workers times endpoints requests.
3. **An attempt on a silent endpoint waited for its whole timeout**, 48 s or more for the fifth. It is now aborted when probes fail there and pass elsewhere.
   Failing a request after one failed probe was rejected: a store that is slow everywhere would never complete one.
4. **A hung store was reported only after five attempts.** The monitor now reports it while the attempts continue. With one of three workers behind a proxy that went silent,
   on one loaded machine, the next publication came after 16.2, 16.4 and 17.0 s instead of 106.4, 106.9 and 106.4 s.

### Wrong guesses and open points

- The S3 client was the first suspect. By itself, its change does not shorten the outage: compare the first two rows.
- `weir lag` showed up to 60 s of lag while commits appeared every 2 s. It and `weir generate` use stock clients; with `request.timeout.ms=1500` in `--kafka-config` that ended.
- **Not explained:** once, a restore that began 11 s after a partition had healed took 28 s, without a reported outage. One MinIO server still considered the returned one offline.
  `S3Requester` now logs repeated attempts at debug level, but it did not recur.
