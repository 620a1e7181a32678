# On a slow link, all uploads of a checkpoint timed out together

**Found by** an independent test at the limits: `limits/slow-store-link-times-out-all-uploads`.

**How it showed.** A worker with 6 GiB of heap and 1 MB/s to S3 had sent 230 MiB after 4 minutes, and stored nothing.

**Cause.** About 90 uploads of 8 MiB started at once. Each had a fixed time of at most 80 s, whatever its progress.

**Fix.** A request, also a download, times out only when none of its bytes has moved for that time (`IdleTimer`). Uploads of 256 KiB or more take turns at each endpoint (`UploadLimit`): 8 at first, one more after each fast one, and half as many after a timeout.
The hedge of an upload that has stopped moving passes that limit, which hung uploads may fill. Any other hedge queues, so that it takes no bandwidth from the upload that it repeats.

**A wrong guess:** that a limit is needed only after a timeout. With the new timer alone, all 90 uploads moved, so that none would have ended for 12 minutes. The case then had 17 of 121 MiB stored.

**Cost.** The first burst of a process takes about four rounds to reach 90 concurrent uploads at one endpoint. That was not timed. A server that sends a response very slowly is no longer left for another, except by a hedge.

**Tests.** `S3AttemptTest.continuesTransfersWhileTheirBytesMove`, and `UploadLimitTest`.
