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
- 30 million meters at a 60 s interval need 500,000 upserts/s, and one transaction is one backend.

## Several writers

| Option | Outcome |
| --- | --- |
| Prepared transactions on several connections | Rejected. They commit one after another, so a reader sees part of a checkpoint |
| A parallel COPY, and one merge | Rejected without a run. Appends, which only COPY, are six times as fast as upserts, so the merge is the cost |
| Two versions in each row, and a view that compares `weir_checkpoint` with the progress row | Chosen, as an option. Writers commit by themselves, and the progress row's commit exposes all their rows |

`PostgresBenchmark ROWS 8`, on PostgreSQL 15 with 8 GB of buffers, at a load average of 50 to 70; thousand rows/s. The first round inserts the keys.

| Rows | One writer | Eight writers | Plain load and merge on eight connections |
| --- | --- | --- | --- |
| 1 million | 146; 163, 157, 153, 173, 165 | 411; 791, 680, 783, 907, 1,038 | 435; 689, 633, 673, 562, 706 |
| 4 million | 130; 123, 122, 129, 124, 123 | 379; 623, 585, 616, 549, 842 | 365; 330, 850, 423, 446, 663 |

The target was 80% of the plain rate. The medians are above it; one round of the twelve has 69%. The plain variant opens its connections in each round, and the machine was noisy, so the figures do not show that the sink is faster.

A wrong first design left unpublished versions in place, since a job's retry rewrites the same keys. A copy of the job's state gives the same checkpoint number other keys, and the leftover rows would have appeared. Each session now reverts them.
A writer takes a shared advisory lock, tests the owner and merges in one message, so a paused client holds no lock, and a successor waits only for running statements.

## Poolers

In transaction mode the sink used to halt with `prepared statement "S_5" already exists`, and its `SET`s reached other clients. Each transaction now sets its own values, and names its temporary table for its columns.
Sending those settings from the reachability probe failed `PostgresProbeTest`, whose byte limits they exceeded; a probe only reads, so it sends none.

## Values that the server refuses

Chunks are saved before they are published, so a refused value would stop the job permanently. NUL was the known case; a text key above the B-tree limit of 2,704 bytes is another.
Replacing NUL alone would merge two keys, so an altered key gets a digest of the original.
That was replaced by a halt; see [keys and values](keys-and-values.md).

**Behind a pooler, a new session could get the backend that it had just terminated.** The old owner's transaction ends between the look-up and the signal, and the backend returns to the pool.
Opening then failed with a passing error, which `PostgresPoolerTest` met once on a loaded machine. It is now repeated on a new connection. No test forces that race.
