# Concurrent submissions with parameter files ended the leader and the standby

**Found by** the independent test of the stores.

**How it showed.** 12 jobs with a 5 MB parameter file each were submitted at once, with 4 MB/s for each S3 upload. The leader, with 128 MiB of heap, exited with an `OutOfMemoryError`. The commands repeated their requests on the standby, which exited too.

**Cause.** Each request could have a tenth of the heap, in several copies, and nothing limited the sum. The same held for responses with a submission.

**A second fault.** [Jars](bug-concurrent-stops-fill-leader-heap.md) waited for their lock on the server's 64 threads, so queued transfers blocked `/health` and every other request. A slow client could hold that lock without a bound.

**Fix.** A request reserves its bytes from a `ByteBudget` before its body is read, or its response is loaded.

- A JSON body counts against a tenth of the heap until its operation ends, since the leader holds the decoded files for that long.
- All transfers of jars and definitions share half of the heap, counted with their copies. One that needs more runs alone.
- A body of up to 32 KiB needs no reservation.
- These requests wait on their own threads, and get 409 after 5 minutes in one queue.
- A transfer that falls 30 s behind 64 KiB/s is ended.

**Cost.** With a small heap, large submissions and upgrades run one after another, and one that waits for a long time delays the others. The size of a stored submission is unknown before it is read, so reading even a small one can wait for a large transfer. A link below 64 KiB/s cannot upload a large jar; for downloads, see [the later fix](bug-slow-jar-download-repeats-silently.md).

**Tests.** `LargeRequestTest` and `TransferLimitsTest`. The finder's script passes.
