# Snapshot stores: S3 uploads and timeouts

## Uploads

Over plain HTTP the AWS SDK signs the body with SHA-256, in copied chunks, so Weir hides the body from the signer.
That alone would leave damage in transit unnoticed until a restore, so each upload carries a CRC32C header, which is signed.

`PlatformBenchmark DIRECTORY s3` against one local MinIO on a shared AMD EPYC guest (load average 10); client CPU for the third round of 512 MiB, in alternating runs:

| Variant | CPU, s |
| --- | --- |
| SDK's signer, with the CRC32C header | 1.89, 2.06, 1.62 |
| Unsigned body, with the CRC32C header (chosen) | 1.01, 0.95, 1.11 |

Downloads cost 0.64 s for 512 MiB.

## Requests without the SDK's pipeline

A live worker uploads about once a second, so the code of a request is never hot. In the profile of a nearly idle worker, only a seventh of an upload was in the HTTP client. The rest was the
SDK's stages, interceptors and endpoint rules, and the scheduler of virtual threads. The SDK's entity also writes a body in pieces of 4 KiB.

Weir now builds its six requests itself (`S3Request`), signs them with the SDK's signer, and sends them from pooled platform threads through Apache HttpClient, which the SDK used too.
Credentials, proxy settings, AWS's endpoint rules, the XML parser and the classification of errors are still the SDK's.

| CPU time, side by side, at a load average of 45 to 70 | SDK client | Plain requests |
| --- | --- | --- |
| One upload of 1 MiB every 200 ms, mean of the first 100, with JIT; ms | 24.1, 24.4, 20.6 | 7.9, 8.1, 7.9 |
| Opening the store and the first upload, without a start-up cache; ms | 3,700, 4,170, 3,580 | 1,700, 2,110, 1,810 |
| The request threads of four workers and the coordinator at 200,000 events/s, from 100 to 140 s; ms in each second | 51 | 18 |
| All engine processes in that run, whose output was verified | 920 | 878 |

| Option | Verdict |
| --- | --- |
| The SDK's `SdkHttpClient` without its pipeline | Not built: it keeps the 4 KiB writes |
| A hand-written HTTP client, as in the prototype that took 3 ms | Not built: it would need its own proxy tunnels, chunked bodies and pool. Half of what remains is the socket write, and a quarter the signature |
| Virtual threads, whose interrupt closes a socket | Replaced: `S3Attempt` closes the socket itself. With 1,024 possible carriers, a third of their CPU time was the search for work |

## Timeouts

One fixed timeout is either too long for a hung server or too short for a slow one, so the time grows with the size and doubles with each attempt.
The body of a download gets its own timeout, once the headers give its size. The SDK's retries were rejected, because they
can neither lengthen the timeout nor change the endpoint. Several endpoints are supported because a multi-node MinIO would otherwise need a load balancer.

## Hedges

The slowest of a checkpoint's uploads sets the lag. At `4bcc293` one frozen MinIO server of 8 stopped the output for its whole pause.

**What the store does**, seen with `curl` against 8 processes on one machine, in two sets of 3+1, one of them stopped with SIGSTOP, and requests only to the other seven:

| Setting besides `MINIO_CONN_USER_TIMEOUT=5s` | Writes of a name in the frozen set | Reads of such a name |
| --- | --- | --- |
| None | Hang for the first 12 to 17 s | No answer within 4 s, for all 45 s |
| `MINIO_DRIVE_MAX_TIMEOUT=2s` (chosen) | The same | 3 s, and later 2 s |
| `MINIO_DRIVE_MAX_TIMEOUT=1s` | The same | No answer: that value has no effect |
| `_MINIO_DRIVE_MAX_TIMEOUT=1s`, an internal variable | The same | 2 s, and later 1 s |

The other set is not affected. Another endpoint alone therefore does not help, and a new name does in half of all tries. The slowest of 200 uploads needs about nine.
A read has only one name, so no client can avoid its delay.

**What a client can do.** 40 clients each uploaded 100 KB in each round, on a machine with a load average of about 40. A healthy round took 0.1 to 1.2 s.

| Design | Slowest round during the pause, s | Verdict |
| --- | --- | --- |
| `4bcc293`: timeouts of 3 s, 6 s and so on | 21.5 | |
| Up to 16 hedges with bodies, one after each twice the median; a hedge that wins promptly returns the tokens | 2.7; 2.0 without the drive timeout | **Failed on 204 machines.** On a saturated store 200 uploads became 1,873, and then 800 in each checkpoint, because the timeouts discarded attempts that would have succeeded |
| A hedge sends `HEAD` for its name first, and at most one body; the first timeout is 12 s | 11.8 | MinIO answers that probe after 1 s, and then holds the upload |
| The same, and a probe is replaced after 250 ms | 10.6 | While MinIO takes the peer offline, it answers probes at once and still holds uploads |
| **The same, and a hedge that hangs after its probe is replaced for another token** | 5.8; 3.3 in a run at whose end one server process had exited | Chosen. Not yet run against a saturated store |

The median was preferred to a high quantile because a worker has one sample a second, and half of its attempts may hang. It follows an overload only after eight samples,
so the latest sample counts too.

**The client's own cost was left alone.** In a worker's profile in the 204-machine run, one upload a second took 7.4 ms of CPU: 1.5 ms in Apache HttpClient, 0.9 ms in the signer, and the rest
in the SDK's pipeline, which stays interpreted at that rate. Bypassing the pipeline would save about 5 ms of an upload phase of 475 ms.

## Directory

A directory that exists is not known to be durable: its creator may have died before syncing the parent. Each process therefore syncs each path once.
The root is never recreated, because an unmounted volume would silently become a second, empty store.
