# The fault suite

## Problem

The simulator replaces Kafka, ZooKeeper, S3, TCP and threads, so it cannot show that the adapters and real races keep the guarantees.
`weir chaos` was written against the documents, after the engine and apart from it.

## Decisions

**Cutting the network.** Network namespaces need root, and one proxy in front of each port cannot tell senders apart, so it cannot cut
one pair. Instead each node's JVM resolves `localhost` to its own loopback address (`jdk.net.hosts.file`), where a proxy listens for every
port. That covers Kafka's advertised addresses too, needs no privilege, and leaves the reader unaffected. The plaintext handshake
refuses such a relay, so the nodes run with `--encryption always`, as they do between machines. A cut holds bytes back instead of
dropping them, so requests of a replaced process arrive late.

**Overlapping faults.** A zombie case takes 4 to 10 s and a broker restart 12 s. Rounds with one fault of each group
average 4.7 s a fault, and fault a recovery more often. Each group draws without replacement, so that no kind is missed.

**Counting refusals.** The metric dies with a killed leader, and a new leader adds the workers' totals again. The suite counts one debug
log line for each refusal instead.

**Disk.** With LZ4 the input took 27 bytes a record and replica, too much for 190 million records. With zstd the whole run took 13 GB.

## Runs

All ran on a shared 32-core machine at a load average of 30 to 90, with 2 coordinators and 4 workers.
Refusals are acknowledgement / frame / metadata / sink; no run refused a command.

| Flags | Records | Commits | Epochs | Zombie cases | Refusals | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 1 --faults 40` | 4.2 M | 149 | 31 | 11 | 2 / 346 / 0 / 2 | Passed |
| `--seed 20270107 --faults 200 --rate 200000 --meters 20000` | 189.5 M | 655 | 144 | 51 | 8 / 2,540 / 2 / 28 | Passed, also a second, independent checker |
| `--seed 2 --faults 60 --rate 40000 --meters 40000 --state-memory 8m --checkpoint-interval 1s --output-kind directory` | 11.3 M | 144 | 38 | 17 | 2 / 201 / 0 / 3 | Passed |
| `--seed 3 --faults 60 --rate 10000 --meters 3000 --output-kind postgresql` | 2.1 M | 137 | 40 | 15 | 4 / 688 / 0 / 3 | Passed |
| `--seed 4 --faults 110 --rate 10000`, after the fixes below | 3.9 M | 303 | 72 | 28 | 6 / 465 / 4 / 9 | Passed |
| `--seed 5 --faults 45 --rate 5000 --meters 20000 --state-memory 4m --max-outage 100s`, transaction timeout 20 s | 3.7 M | 984 | 40 | 11 | 3 / 60 / 1 / 5 | Passed |
| `--seed 6 --faults 120 --rate 30000 --meters 60000 --state-memory 8m`, stock producer and consumer | 15.9 M | 306 | 80 | 30 | 4 / 1,137 / 6 / 9 | Passed |
| `--seed 7 --faults 120 --rate 150000 --meters 200000 --state-memory 32m --checkpoint-interval 2s` | 98.2 M | 312 | 94 | 33 | 3 / 2,111 / 4 / 11 | Passed |
| At 4287c41: `--seed 153507 --faults 115 --rate 200000 --meters 20000` | 92.8 M | 357 | 87 | 30 | 6 / 679 / 4 / 6 | Passed, also the second checker |
| At 4287c41: `--seed 153508 --faults 50 --state-memory 4m --output-kind directory` | 3.9 M | 152 | 31 | 13 | 2 / 491 / 3 / 2 | Passed |
| At 4287c41: `--seed 153509 --faults 50 --rate 10000 --output-kind postgresql` | 1.9 M | 156 | 37 | 13 | 2 / 303 / 3 / 3 | Passed |

The 200 faults were of 63 kinds and took 940 s. `ChaosCommandTest` took 205 s on two busy cores.

Two of the simulator's mutations were run with `--seed 1 --faults 5`. `no-alignment` failed in `weir verify`, with wrong rows in 8 of 23
checkpoints. `offset-saved-too-low` failed by timeout, because the last record was never published.

## Failures and findings

No run of the unmodified engine broke a guarantee. These were found:

| Finding | How | Fix |
| --- | --- | --- |
| Refused metadata writes were almost never counted | 0 refusals although a leader was paused at `MANIFEST_STORED`. The election ends the term before the reply arrives | Counted on the thread that writes |
| A worker's stale writes were added again at each reconnect | Reading the code | The leader remembers each instance's totals |
| PostgreSQL's default `sslmode=prefer` gave the password to an unverified server | A caveat in the docs | `verify-full` off loopback |
| The documented recovery from a lost ZooKeeper, and the replacement of credentials, could not be done: a savepoint was found only through the same ZooKeeper root | Following the docs | `--from-savepoint JOB_ID:N` reads the store alone |
| Kafka could lose the tail of a row partition unnoticed, if it kept the commit records | A caveat in the docs | See below |

Not fixed: with seed 5, a leader that was cut from all nodes but not from ZooKeeper stayed the leader, and nothing was published for the
19 s of the cut although a standby was ready. Likewise nothing moves tasks off a worker that is cut from a store. Both cost only time.

Two failures were errors of the suite itself: it passed `--state-memory` without a unit, and the poison job's jar lacked its classes.
No assertion changed.

`--from-savepoint JOB_ID` has no default for `N`. The newest manifest may be saved and unpublished, and starting from it would silently
leave its rows out of both outputs.

## Detecting rows that Kafka lost

Brokers confirm before they sync. `flush.messages=1` on the output topics would prevent most of the loss, at the price of an fsync for each
batch, and would still leave the transaction log unsynced. It was not measured. Instead each commit record holds every row partition's high
watermark and leader epoch, for one `ListOffsets` request to each broker. An offset alone is not enough, because the next transaction
grows the log back; `OffsetsForLeaderEpoch` shows the truncation anyway. A deposed leader reports an old high watermark, so a loss must
persist for 10 s, over fresh routes, before the job halts.

A loss would otherwise halt the job forever, so `--accept-lost-rows CHECKPOINT` continues past it.

That left rows that are lost after their write and before the same transaction's commit, if the brokers return within the client's
25 s of retries: the primary does not learn the offsets of other workers' writes. Aborting at every leader change would cover it,
but would repeat a publication at each step of a rolling restart. The manifest has each shard's row count, though. The commit now requires each
partition to have grown by that much, and otherwise the checkpoint is written again. Its test omits a last chunk; no real power loss was timed into that gap.

At `20bd83f`, `weir chaos --seed 155600 --faults 70 --rate 200000 --meters 20000` passed: 43.8 million records, 208 commits and 16 zombie cases.
Seed 155100 passed at `32b4a38`, with 47.7 million records and 19 zombie cases.
