# Transactions that Kafka commits in some partitions and aborts in others

**Problem.** A power loss can take the coordinator's decision to commit after some partitions have their commit marker. If the transaction's timeout passes before
Weir [completes it](kafka-power-loss.md), Kafka aborts the rest. This was first left as a case that halts the job.

**That was wrong: it could lose rows without an error.** Weir looked for aborted rows only in partitions whose leader epoch had changed. At `cf33f06`:

| Brokers that lose power | Result |
| --- | --- |
| The only one | 16 of 16 jobs halted, although the checkpoint was still staged |
| Only that of the transaction log; the commit record is aborted | 6 of 6 halted |
| The same; the commit record is committed | **8 of 8 lost 923 to 20,606 rows, and continued** |

**Decision.** Weir reads each partition's marker, and publishes what is missing.

- A commit is confirmed only if each written partition has its commit marker. One fetch from each broker reads them, at the offsets in the commit record.
- **The commit record was aborted.** It is still in the log, and its producer id and epoch identify the committed rows. A second transaction writes the other shards and the commit record.
- **The commit record is visible.** The session reports a partial commit, and the engine passes the checkpoint again. A second transaction writes only the aborted shards.
  It has no commit record, so each partition is its own compare-and-swap: no row may have been committed between the inspected offset and the transaction's first row.
- One worker writes a repair, so that the shared handle's format need not list the shards to skip.

No stored format changed. The earlier guess that this repair would need a second commit record was wrong.

## Options

Only the chosen one was built.

| Option | Why not |
| --- | --- |
| Detect the abort everywhere, and halt | The operator could only accept the loss or change the output, although Weir has the rows |
| A second commit record for the checkpoint | Consumers are promised one |
| Report the previous checkpoint as the last commit, with no new method in `SinkSession` | If the rows are no longer staged, the halt would say that the output is behind, and not name the partition or `--accept-lost-rows` |
| Tell an abort from a commit by the producer epoch in `DescribeProducers` | With `transaction.version` 2, a commit marker has the next epoch too |

The seeded test's setup was wrong twice, and was corrected with the same seed. Fencing 40 ids in one admin call timed out. It also truncated the commit record itself,
which the broker syncs, instead of only its marker; the job rightly halted.

## What two reviews found

`f18f1be` passed a seeded test with 164 repairs, and 62 independent cases. A review then reproduced these on a real broker. `PartialAbortTest` has a test for each.

| Sequence | Result | Fix |
| --- | --- | --- |
| An unsynced partition loses the tail of a repair, whose position no commit record holds | 756 of 907 rows | Compare its last sequence number with the aborted rows' |
| An unfenced writer commits in part, with an aborted commit record, after the session has opened | Repeated rows | Aborted records also fail the compare-and-swap |
| Another producer's commit follows unrecorded rows of the first checkpoint | 1,814 rows for 907 | Search past it |
| A confirmed marker is lost, and fencing grants the idle session's epoch again | 907 rows lost | Read the previous commit's markers again before each commit |
| Compaction removes the abort marker | 907 rows lost | Rows count as aborted unless their commit marker is there |
| Another producer's records lie among a repair's rows | The check waited for its own transaction | Writers return their first offset |
| The checkpoint has the same input offsets but other row counts | Accepted | Compare the last sequence number with the row count |

A review of those fixes, at `e10d974`, reproduced three more:

| Sequence | Result | Fix |
| --- | --- | --- |
| The retry after the second sequence: the search for unrecorded rows ended at the refused attempt's rows | 2,721 rows for 1,814 | Search past them if there is an aborted commit record. The cost of those reads was not measured |
| Committed rows of the first checkpoint are truncated while the session opens | 907 rows lost | Read the positions before the search |
| An aborted commit record precedes a repair | The next commit was refused once | Keep the known end offset |

## Cost

`KafkaSinkBenchmark OUTPUT direct 3000000 262144 3`, three brokers on one idle machine, three alternating runs:

| Median | `cf33f06` | `e10d974` |
| --- | --- | --- |
| Small commit | 63, 52, 53 ms | 64, 66, 67 ms |
| Opening a session | 30, 31, 32 ms | 38, 40, 37 ms |
| The last checkpoint of 3 million rows (one value) | 1.26, 0.95, 0.89 s | 1.28, 0.90, 1.02 s |

## Left

[One rule](kafka-publication-rule.md) has since replaced the detectors, and halts in each of these cases.

Rows whose keys another producer has all overwritten look aborted, once compaction has removed them with their commit marker. Weir then published 907 staged rows again.
The log is the same as after a compacted abort, and an output belongs to one job, so the check favours the abort.

Each of these needs a partly committed transaction first, and none was run.

- If retention deletes its rows before the job resumes, no evidence remains. Halting would also stop every job that was killed just after a complete commit and resumed that late.
- A job that continues in another cluster does not repair the old output.
- The loss of a repair's tail goes unnoticed if the aborted batch was deleted, or another producer's record directly follows it.
