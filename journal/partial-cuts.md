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
(6 outages, 6 recoveries), and twelve failures at one record halt it. Such reads now wait (`RetryingReadStore`). The price is that an
unannounced read holds its task thread through the outage; no job on that thread could save a checkpoint then anyway.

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
- Counting a slow upload as an outage would shorten the 107 s, but could evict a worker that is only overloaded. That was not tried.
- No cut of this kind ran on separate machines.

A run of 100,000 seeds found two more stalls. At seed 84744 the worker that looks for new partitions was cut off from the source but read no partition, so no task reported
an outage, and a new partition was never read. A failed input check now counts as an outage.
At seed 80776, one of two workers was cut off, and the other still counted as a suspect for a publication that had failed long before, so no probe had a control.
An old failure is now forgotten when no control is left.
