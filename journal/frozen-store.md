# A frozen store server

## Problem

With one of eight MinIO servers stopped by SIGSTOP, the output lag on 200 workers was 15.6 s, and 26.8 s with cold caches (test-scale.md). The target is 8 s.
The hedges of snapshot-stores.md guess names until one is in an erasure set that answers.

All figures here are from one loaded machine. Eight MinIO processes (release 2025-01-20) ran as `deploy/hosts/start-service` starts them, each in its own network namespace
with `GOMAXPROCS=2`. They shared one disk, so equal runs differ by a factor of two.

## What the store serves

`deploy/hosts/probe-store` asked one server inside and one outside the frozen server's set, in a pause of 32 s. The table has the slower answer, in seconds.

| Request | Two sets of 3+1 | Four sets of 1+1 |
| --- | --- | --- |
| PUT or GET in another set | 0.02 | 0.02 |
| PUT in the frozen set | Until 13 s after the freeze, then 0.03 | The whole pause |
| GET in the frozen set, small object or range | 3.0, and 2.0 after those 13 s | 3.0, and 2.0 after 18 s |
| LIST | Up to 11, until the same moment | Up to 16 |
| DELETE, with the first server frozen | 3.0 in its set, 1.0 in the other | The whole pause, in all sets |

The source of MinIO, in the revisions that were at hand, agrees with this:

- A name's set is `SipHash(deployment ID, name) mod set count`. Neither the endpoint nor the servers' health changes it.
- A write waits for every drive of its set until the connection between the servers is closed, which follows missed pings that are 10 s apart.
- The 3 s of a read match one second for a lock and `MINIO_DRIVE_MAX_TIMEOUT`. That all deletions lock on the first set is inferred from the table.

## Options

`StoreLoadBenchmark` sends the requests of 200 workers and a leader: 100 KB from each in every checkpoint, then the manifest, then the deletions. Each server's link
was limited to 27 MB/s in each direction. Its lag is the interval plus the time to save; alignment and publication add about 1.2 s on the real cluster.

| Design | Checkpoint before the freeze, s | Worst lag through it, s |
| --- | --- | --- |
| `a82cd0e`, 3+1 | 0.6 to 0.9; the same | 7.5; 8.9 |
| The growing hedge delay alone, 3+1 | 0.8 to 1.4; 0.7 | 13.7; 9.9 |
| Also the layout, 3+1 | 0.7 to 1.0 | 4.9 |
| **Also pairs** | 0.4; 0.5 to 0.9; 0.5 | 2.4; 3.5; 4.4 |
| The same, with the server killed instead | 0.5 to 0.6 | 2.8 |

Each figure is one run. The second row is no gain, and may be a loss: these runs are too short to spend the budget, so they show only the cost of the longer delay. Runs side by side did not confirm a loss (review.md).
The 4.4 s came from one checkpoint of 3.0 s, 12 s into the freeze, whose cause is not known.

- **Guessing** costs 250 ms for each wrong name, and the slowest of 200 uploads needs about nine. It ends after 16 names, and a probe that is merely slow counts as wrong.
- **Tokens.** A hedge that loses costs a token, and an upload earns a tenth. If more than a tenth of all uploads take twice the median, the budget is empty before any fault,
  and a hanging upload waits for its timeout of 12 s. `HedgePolicyTest` covers that case. It would explain the 15.6 s, but no log of that run shows the budget.
  The delay now grows as the budget shrinks.
- **Computing the set** (`MinioLayout`, `S3Router`) was chosen. A slow attempt has all servers of its set probed, and names in a set with an unanswered probe are skipped.
  One hedge therefore succeeds, and later uploads need none. It needs no token if a server has been silent for 2 s. A general overload gets no more bytes than before, and fewer probes.
- **Independent stores with Weir's own hash** would work with any server. It was not built: a changed list of endpoints would then lose objects, whereas a wrong layout only costs time.

Each worker finds the frozen server by itself, and a quarter of those that do not know it yet hit its set in each checkpoint. So about 15 checkpoints each pay one hedge delay.
The leader could pass the first report on, which would shorten that period and not the worst lag.

## What mirrored pairs break

state-downloads.md has the reason for pairs. Killing a server and emptying its drive showed two faults that sets of 3+1 do not have.

- **False 404s.** A GET returns as soon as the data shards' number of drives lack the object, which in a pair is the replaced drive alone. While it was refilled, 179 of 9,619
  reads of the whole store were "not found", which fails a task. Listings were complete throughout. A 404 is now confirmed by a listing: 0 of 4,989 reads were "not found",
  and 51 failed transiently after five attempts, which the engine repeats.
- **Deletions fail in a set with a dead server.** The first failed batch stopped the others, and each retry listed all objects after 1 s. Errors of single keys now stop no batch,
  and the retries back off to a minute.

## The cost of an upload

| For one upload of 100 KB | Sent by the servers, KB | Packets that they send |
| --- | --- | --- |
| 3+1, any endpoint | 126 | 50 |
| 3+1, a server of the set | 108 | 37 |
| 1+1, any endpoint | 181 | 33 |
| **1+1, a server of the set** | 103 | 18 |

A single deletion fell from 51 to 16 packets. Under the whole load, the servers sent 5,800 packets a second instead of 12,500, and used 3.1 to 3.7 cores instead of 4.4 to 4.8.
Of MinIO's time, 60% was in the kernel, mostly for context switches and synchronous directory updates.

| Also tried | Result |
| --- | --- |
| `MINIO_STORAGE_CLASS_INLINE_BLOCK=16KiB`, so that bundles are not inline | Checkpoints of 1.1 to 1.7 s instead of 0.5 to 1.3 s, in one noisy pair of runs |
| The same with 384 KiB | A median of 18.0 instead of 20.3 ms for 380 KB, and MinIO warns against it. Not adopted |
| `GOGC=400` with `MINIO_API_ODIRECT=off` | 3.2 cores against 3.4, which is within the noise |
| No `chattr +D` on MinIO's temporary directory | Not tried, because its safety could not be tested without a power loss |
| Another HTTP client | Not built. The body is already unsigned and sent without `Expect`, and the SDK's 7.4 ms are 1.5% of the phase |

## Floor

With warm caches, the lag through a freeze is the steady lag plus one hedge delay, which is twice the usual upload time. With cold caches, each checkpoint also waits
for a read of the frozen set, and lag covers two checkpoints: 6.3 s in one run with 200 reads a second. A first read of a table needs its index too, which adds 3 s.
Only the store can shorten that.

The upload of 20 MB makes each server receive 5 MB, which takes 0.2 s at 25 MB/s. The rare uploads of several seconds were not reproduced; MinIO empties its trash
every five minutes, which no run here lasted.

## Probes and hedges on a busy store

The [timeline](time-breakdown.md) of 128 workers had 14,944 `HEAD` requests for 15,724 uploads, which was first read as hedging. It was mostly the monitor:
9,525 of them went to the server of a request that was less than 1 s old. With 16 endpoints, each one's latest response is usually older than that, so any attempt in flight made it overdue.
Now only the wait of an attempt counts. An idle endpoint that falls silent is therefore probed up to 1 s later; a hedged request still has it probed at its hedge delay.

The timeline omits abandoned requests, so hedges were inferred from a replay of `HedgePolicy` on each worker's latencies:

| Latency of the hedge's probe | Hedges that won | Hedges that sent a body and lost | Share of the 35 GB |
| --- | --- | --- | --- |
| Below 100 ms | 680 | 327 | 5.6% |
| 100 ms or more | 40 | 55 | 1.0% |

Two thirds of them won, most in about 50 ms, because the probe is answered only when the burst has passed. Dropping a hedge after a slow probe would save 1% of the bytes, so hedging is unchanged.
