# Failures of S3, PostgreSQL and the embedded ZooKeeper

Each fault below was first reproduced by the named test on the code of `4bcc293`.

## AWS identity (`AwsEnvironmentTest`)

With a web identity configured, the store opened with the container's identity. The `sts` jar was missing, and the SDK's default chain
moves on after any exception. Adding the jar fixes only that one exception: a rejected token, half of a key pair or a broken profile
takes the same path. So the configuration now selects one source, and its failure is the result.

Wrong guesses in the test: the STS client drops the path of its endpoint, so the mock serves `/`; and Java resolves `0.0.0.0` to the
machine's own name, so the non-loopback endpoint is a name in the child's private hosts file.
The SDK also takes an endpoint from the profile, which a check of the variables alone would miss.

## Unreplicated commits (`PostgresReplicationTest`)

`SyncRepWaitForLSN` in PostgreSQL's `syncrep.c` answers a cancelled wait with a warning, and then reports success.

| Option | Verdict |
| --- | --- |
| Match the text | It is localized |
| Match the SQLSTATE | It is the generic 01000 |
| Fail on any warning | A user's trigger that warns would fail every publication |
| Read the commit back | The primary shows it whether or not a standby has it |
| Match the routine's name, which every notice carries | Chosen |

`client_min_messages = error` on the server hides the warning, so each connection sets its own level. After the failure, the next session's claim
is a write with a later WAL position. Its own wait therefore confirms the earlier commit, provided that the claim gets the same check.

## A full disk under the embedded ZooKeeper (`EmbeddedZooKeeperDiskTest`)

ZooKeeper ends its sync thread at the first failed write, and expects a supervisor to restart the process. The local modes have none.

| Option | Verdict |
| --- | --- |
| Exit the process | `weir run` would end with it, and a local cluster would still need an operator |
| Repeat the failed write | The log's `BufferedOutputStream` keeps its whole buffer after a partial write, so the repeat would damage the log |
| Reserve space | ZooKeeper's preallocation is sparse, and a reservation helps with no other error |
| Replace the server behind the same port, from its files | Chosen: it is the crash recovery that is tested already |

Three details came from reading the library, not from a failing run. Shutting down flushes the failed buffer, so a failed log is never closed.
A failed snapshot at start-up exits the JVM. And its atomic file renames on close, even if the snapshot is incomplete.
The test uses `RLIMIT_FSIZE` instead of a small file system, because that needs no privilege and cuts a write at any chosen byte.

## Requests during an outage (`RequestOutageTest`)

An attempt repeats its calls without limit, but a submission had only the S3 client's five attempts, whose pauses add up to at most 0.75 s.
More attempts in the client would delay the outage reports of running jobs, and would not cover a directory. Repeating the whole preparation
would restart a long copy at each throttled request, and would delay the refusal of a wrong input address. `RetryingObjectStore` repeats each call instead,
for a minute, because a silent MinIO server delays the others for up to 34 s. Calls to ZooKeeper were already repeated without limit.

A leader also kept a failed claim of a job's record for its whole term. It now repeats the claim at its next listing.

## Silent failures

Garbage collection that fails for ever, for example on a damaged savepoint, now shows in the status, a metric and an alert.

A drain belongs to one worker process, so the worker remembers it and reports it in each heartbeat. A record in ZooKeeper would have needed
a stored format and a rule for its expiry.

A local cluster's logs are copied and truncated by their own process. A logging library's rotation would miss what the JVM itself prints.
