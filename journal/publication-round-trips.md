# Needless round trips of a Kafka publication

The opening batch was [removed later](slow-broker.md), with its model and tests.

**Problem.** On 128 workers and 40 brokers, [the publication set the lag](time-breakdown.md), while the workers were 70% idle. The timeline of that run showed four causes.

| Observation | Cause | Change |
| --- | --- | --- |
| 44% of the shard writes asked all brokers for metadata | A leader verifies a partition's first batch with the transaction coordinator, and queues one verification for each transactional id. Its writers displace each other with `NOT_ENOUGH_REPLICAS`, and the fourth refusal cleared the routes | That error clears routes only after a second. The transaction's handle carries the leaders |
| 3 to 4 million rows took 430 to 960 produce requests. By the brokers' byte counts, leaders received about half as much again as they stored | Each refusal repeated a batch of up to 1 MiB, and all other unconfirmed batches of its group | A shard above 128 KiB starts with 8 KiB and `acks=1`. Only the refused batch is repeated |
| Fencing took 10 s after a worker fell silent during a publication | `isPartlyCommitted` read the last commit record again for each open partition: 7 s of serial requests to one broker | It is read once, and all partitions' tails at the same time |
| Each commit polled the last stable offsets, and then fetched the markers again | The waiting fetch was `read_committed`, at an offset above the last stable one, and brokers did not delay it | It is `read_uncommitted`, and checks the last stable offset in the response. The ends and the previous markers also share a round trip |

**Wrong guesses.** The metadata requests were first blamed on cold caches, one for each connection; a shared cache would have been cleared as often.
The first checkpoint of a recovery seemed to wait for the fence, but it is triggered one interval after the restore.

The opening batch needs a new argument. A leader without the producer's state accepts any sequence number, so after losing that batch it may accept the second.
The commit's count of the rows then fails, and the checkpoint is written again (`WITH_OPENING_BATCH` in `model/produce.pml`).
`PublicationRequestTest` has that case, and a power loss of batches that only the leader has acknowledged.

## Measurements

`KafkaSinkBenchmark DIRECTORY brokers=6 shards=30 rows=750000 delay-millis=6 megabytes-per-second=60 checkpoints=12 recoveries=1`, on 32 otherwise idle vCPUs.
Three variants ran at once, each on a third of them. Each column adds to the previous one. The figures are medians in ms of three runs; the fence is one value of each run.

| | Before | Leaders in the handle | Recovery and commit | Opening batch |
| --- | --- | --- | --- | --- |
| Write | 547, 475, 565 | 544, 512, 563 | 603, 501, 507 | 500, 473 |
| From written to visible | 165, 175, 153 | 185, 148, 145 | 139, 135, 142 | 129, 120 |
| From written to confirmed | 226, 236, 207 | 254, 202, 198 | 198, 206, 202 | 190, 188 |
| Whole transaction | 794, 718, 787 | 793, 747, 813 | 925, 734, 725 | 715, 687 |
| Open a session after written rows | 1,522, 1,551, 1,423 | 1,487, 1,537, 1,430 | 732, 768, 815 | 694, 733 |

One run of the last column exceeded its time limit without output. A similar delay on another machine preceded Weir's first request, in the start of the brokers.

- The recovery's gain is clear, and its serial requests no longer grow with the partitions.
- The leaders in the handle gain nothing measurable with six brokers. With four, they halved all metadata requests of a run, from 436 to 224.
- **The opening batch's gain is not established.** With four brokers on a loaded machine it was 8 to 18% slower: 232 against 196 ms without a rate limit, and 707 and 728 against 617 and 672 with a limit for each connection.
  It stays because the large run had more refusals for each shard, on links that all writers share.

For large shards, with `shards=12 rows=3000000 pause-millis=150 checkpoints=4`, the ranges of all variants overlap:

| Variant | Write |
| --- | --- |
| Without the opening batch | 2,870, 2,419, 2,602 |
| With it | 2,668, 2,403, 2,457 |
| And `replica.fetch.max.bytes` of 8 MiB | 2,377, 2,573, 2,220 |
| Or batches of 4 MiB, which need a higher `max.message.bytes`; not taken | 2,689, 2,415, 2,091 |

**So the write of a large checkpoint is not faster.** In the large run, a leader took 30 to 100 ms for a batch, and a slow follower 250 to 400 ms.
A wider window only moves that wait to the last batch. Fewer bytes, as with `--kafka-compression zstd`, or faster brokers would shorten it.

## Not taken

| Option | Why not |
| --- | --- |
| Report the publication before the next producer epoch | The next transaction needs that epoch. In a publication whose successor was saved already, the begin followed the epoch by 20 ms, which is all that could overlap |
| Report it before the markers | The report releases the staged rows, and only the markers show that they are published |
| Look up a writer's leaders on one broker | A broker that is cut off would give each new writer the same deposed leader |

### Writing during the previous commit

The gain is at most the commit's 0.45 s, and the part of the tail in which the slowest broker is not the same for both checkpoints. In one phase, it was the same in 9 of 10.
None of this design is built or modelled:

1. Transactions alternate between two transactional ids. A partition takes rows of checkpoint `n + 1` once its rows of `n` are confirmed.
2. The commit record of `n + 1` follows the confirmed markers of `n`, so visibility stays in order.
3. A recovery fences both ids, and aborts `n + 1` before it decides on `n`.

The obstacle is the evidence. The marker of `n` then lies at an unknown offset among the rows of `n + 1`.
A commit record's `row_positions` promise that offset, the count before a commit is a difference of end offsets, and a recovery skips aborted rows only if they are contiguous.
All three, and [the rule's proof](kafka-publication-rule.md), would need the first and last offset of each writer instead, with a new format of the commit record.
