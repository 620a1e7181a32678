# Snapshot stores: S3 uploads and timeouts

## Uploads

Over plain HTTP the AWS SDK signs the body with SHA-256, in copied chunks. `UnsignedUploadScheme` hides the body from the signer.
That alone would leave damage in transit unnoticed until a restore, so each upload carries a CRC32C header, which is signed.

`PlatformBenchmark DIRECTORY s3` against one local MinIO on a shared AMD EPYC guest (load average 10); client CPU for the third round of 512 MiB, in alternating runs:

| Variant | CPU, s |
| --- | --- |
| SDK's signer, with the CRC32C header | 1.89, 2.06, 1.62 |
| Unsigned body, with the CRC32C header (chosen) | 1.01, 0.95, 1.11 |

Downloads cost 0.64 s for 512 MiB. 2 ns for each uploaded byte is still twice what the transport needs for both ends. The likely cause, not profiled, is
that Apache HttpClient writes a stream in pieces of a few KiB. Sending the signed request with another HTTP client is the next thing to try.

## Timeouts

One fixed timeout is either too long for a hung server or too short for a slow one, so the time grows with the size and doubles with each attempt.
The SDK's attempt timeout ends with the headers of a streamed response; a timer aborts a body that hangs. The SDK's own retries are off, because they
can neither lengthen the timeout nor change the endpoint. Several endpoints are supported because a multi-node MinIO would otherwise need a load balancer.

## Directory

A directory that exists is not known to be durable: its creator may have died before syncing the parent. Each process therefore syncs each path once.
The root is never recreated, because an unmounted volume would silently become a second, empty store.
