# PostgreSQL sink

## Fencing

**Problem.** A checkpoint must commit once, although a commit's reply can be lost and an old publisher can continue at any time.

Each transaction first updates a progress row on the condition that the row names its session. A new session claims the row in one statement. That statement waits for the
row lock, so the commit record that it returns is settled. Prepared transactions were rejected: they are off by default, and the checkpoint is already durable.

A paused publisher keeps the row lock. `idle_in_transaction_session_timeout` was the first plan, but a backend within a COPY is not idle, and a short timeout would
also end a healthy transaction that waits for the snapshot store. The successor terminates the backend instead, by a unique `application_name`; a process id can be reused.

The server-kill test runs a server with `synchronous_commit = off`. With the sink's own setting changed to `off`, it loses a confirmed checkpoint and fails.

## Throughput

`SinkBenchmark postgresql`, in the module's test sources: five checkpoints of 1 million billing rows in random key order. PostgreSQL 15 on loopback, with `shared_buffers = 2GB` and
`max_wal_size = 4GB`, on a shared AMD EPYC machine. The last three rows ran at the same time on one disk, once.

| Variant | Appends/s | Upserts/s, new keys | Upserts/s, existing keys |
| --- | --- | --- | --- |
| Chosen, alone | 907,000-1,243,000 | 86,000 | 113,000-185,000 |
| Chosen: `INSERT ... ON CONFLICT`, `fillfactor = 45` | 464,000-807,000 | 113,000 | 122,000-136,000 |
| `fillfactor = 100` | 486,000-748,000 | 117,000 | 69,000-84,000 |
| `MERGE`, with nested loops forced | 492,000-854,000 | 119,000 | 126,000-143,000 |

- The fill factor gains 1.6 times on updates, for a table that starts at 2.2 times the size.
- `MERGE` gains about 8%, but needs PostgreSQL 15 and planner settings to avoid scanning the table for each batch. Rejected.
- **Miss:** 30 million meters at a 60 s interval need 500,000 upserts/s. One transaction is one backend, so that load needs an interval of 5 minutes or more, or the Kafka sink.

## Values that the server refuses

Chunks are saved before they are published, so a refused value would stop the job permanently. NUL was the known case; a text key above the B-tree limit of 2,704 bytes is another.
Replacing NUL alone would merge two keys, so an altered key gets a digest of the original.
That was replaced by a halt; see [keys and values](keys-and-values.md).
