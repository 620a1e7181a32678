# One rule for what Kafka has published

**Problem.** Three detectors each searched for one way in which Kafka can expose a part of a checkpoint ([power loss](kafka-power-loss.md),
[partial aborts](kafka-partial-aborts.md)). Each took the absence of its evidence for success, so four cases still lost or repeated rows without an error:

| After a partly committed transaction | Result at `4bcc293` |
| --- | --- |
| Retention deletes its rows before the job resumes | 1,814 of 2,721 rows after an aborted partition; 5,442 after an aborted commit record |
| The job continues in another cluster | The old output stays partial |
| An unsynced topic loses the tail of the repair, and the aborted rows are deleted or a foreign record follows them | The job continues without those rows |
| None is needed: another producer overwrites the checkpoint's keys, and compaction removes its rows and marker | 907 rows are published again |

## The rule

A session fences, and completes or aborts open transactions. Then `PublicationRule`, a pure function, decides for each partition from the log
between a *start offset* and the partition's end. The checkpoint has `n` rows there, by its manifest.

| The log has | Verdict | Action |
| --- | --- | --- |
| One committed transaction of exactly this checkpoint, with `n` rows. Or that transaction's commit marker, and enough missing offsets for the other rows | `PRESENT` | Skip the partition |
| No committed row after the previous checkpoint's, and too few missing offsets to have held a committed transaction | `ABSENT` | Write the rows |
| Anything else | `UNKNOWN`, `WRONG_ROW_COUNT`, `UNRECORDED_ROWS` | Halt |

The same function checks the last commit around each commit, and the old output of a job that continues in another cluster.
A partition whose commit marker directly follows its rows is `PRESENT` without being read, and an empty range takes no request.
So an ordinary commit sends the same requests as before, and stores nothing new but one number for each partition in its commit record.

### Where the start offset is stored

| Case | Start offset | Why it was durable before the write |
| --- | --- | --- |
| Usual | The partition's end in `row_positions` of the previous commit record | That record was confirmed before the next transaction began. If it is lost, the output is behind the state, and the job halts |
| The checkpoint's own commit record is aborted or lost | The same | It does not depend on that record |
| A first checkpoint | 0 | A constant |
| A new partition or stream, or a truncation that the operator has accepted | The end of the partition's last committed batch of an earlier checkpoint, or else 0 | A partition's committed rows are in checkpoint order |

### Proof

It rests on these facts.

1. A transaction commits in any partition only after all of its rows, and then its commit record, were accepted. The exception is a *repair*, which has no
   commit record, and which only the holder of the visible commit record's checkpoint begins.
2. Each transaction has its own producer epoch, and its sequence numbers start at 0 in each partition. Its marker has that epoch or the next.
3. Retention deletes a prefix. Compaction keeps offsets, and removes a committed row only if a later record had its key.
4. The commits topic keeps every record, aborted ones too, unless it loses confirmed data.

*Identity.* A row's header has only the checkpoint's number, which a cloned state directory uses too. So rows count as this checkpoint's only if their producer id and
epoch are those of a commit record, visible or aborted, with the same `checkpoint_id`, number and offsets. Once such a record is visible, the number suffices:
its session had found no other rows, no clone passes the compare-and-swap with that number, and by (1) no clone repairs. All other rows after the previous checkpoint halt the job,
among them those of a lost commit record.

*`PRESENT` loses nothing.* By (2), a visible row with sequence number `n - 1` shows that `n` rows were committed, even if the earlier ones are deleted. Otherwise the
verdict needs the producer's first marker after the recorded end of the rows, with no offset missing in between; by (1) the rows preceded it.

*`ABSENT` repeats nothing.* Suppose that a transaction has committed `m` rows after the start offset. None is visible, so `m` offsets are missing. Its marker takes one more
offset, missing or not. If retention has deleted nothing in the range, then by (3) a further offset holds or held the record that replaced its last row.
Aborted records and abort markers that remain are none of these. The rule answers `ABSENT` only if the range lacks that many offsets, for the smallest `m` that is possible:
the count in any aborted commit record, and `n` if the job may have tried to commit before. The job knows that without a write: it holds for the checkpoints that an earlier attempt saved,
and for those that this attempt has tried to commit. If the visible commit record's own abort marker remains, the range starts there, since that record's session had found the rows absent.

*Nothing changes between the verdict and the commit.* The log is read after the commits topic's end. By (1), a later transaction has a later commit record, which fails this session's
compare-and-swap even if it is aborted. A repair compares offsets in each partition instead. A truncation of counted rows fails the check of the positions, which were read before the count.

### The test

`PublicationRuleTest` enumerates every history of one partition of up to 7 offsets, for 1 to 3 rows: commits and aborts with a visible, aborted or lost commit record, short
transactions, repeated markers, a clone, foreign records, and the neighbouring checkpoints. It applies each possible retention and compaction to each.
`PRESENT` and `ABSENT` must agree with what was committed, and with nothing removed there must be no needless halt. Its first run found a fault in the rule's first version: two
truncated copies added up to the right count. `PublicationEvidenceTest` has the four cases on a real broker.

## Options

Only the chosen one was built.

| Option | Why not |
| --- | --- |
| Store the start offsets in the job record before each transaction | One more serial write for each checkpoint. The previous commit record has them already |
| Halt whenever an offset of the range is missing | A cleanly stopped job would halt after its retention period because of one repeated marker, and compacted aborted rows were repaired before |
| Take a missing commit record as proof that nothing was committed | It avoids the harmless halt below, but repeats rows if that record was lost too |
| Add `checkpoint_id` to each row's header | More bytes in every row, and staged chunks of `4bcc293` lack it |
| Repair the old output when a job continues in another cluster | It needs the old job's publisher inside a submission. A refusal is a complete answer to a server that has lost data |

One case of `PartialAbortTest` needed another setup. It aborted a partition as an administrator does, which leaves two markers, and then removed `n + 2` offsets as compaction would.
That log equals one in which the rows were committed, and deleted by a tombstone that has since expired, so the rule halts. The test now lets the coordinator abort.

## Costs and limits

- A job that is killed while it writes, and stays down until retention has deleted those aborted rows, halts although nothing was committed. `--accept-repeated-rows` continues it.
- A session that follows an aborted attempt reads the first and last batch of its rows in each partition; see [the commit path](kafka-commit-path.md#recovery).
- A checkpoint that is recorded as published is not questioned once its records are deleted, or every late resume would halt. So a confirmed marker that an unsynced topic loses,
  and Kafka replaces with an abort, is noticed only within the retention period.
- A partition that loses committed rows with their commit record looks as if they were never written, and they are written again. It then has them once, but a consumer may have read them twice.
