# Transactions that Kafka's coordinator loses

**Problem.** In the [independent check](independent-check.md) (finding 10), a single broker with default settings lost power during a commit. Weir's topics
were synced, but `__transaction_state` came back empty. 5,683 of 33,436 rows stayed visible, Weir recorded the checkpoint as published, and the job waited without end.
On one machine, all 8 kills of a broker between its commit markers then failed, whatever was truncated.

Three assumptions were wrong:

| Assumption | Kafka 4.4.0 |
| --- | --- |
| `InitProducerId` after a commit returns only when all markers are written | A coordinator that has lost the id returns a new producer id at once |
| An open transaction that the coordinator does not know was never committed, so Weir may abort it | Other partitions may have its commit marker. Weir's own abort then lost rows |
| `log.flush.interval.messages=1` prevents all of this | A broker that is starting skips the markers of partitions without a known leader, and writes `CompleteCommit`. A plain kill of a synced single broker broke 4 of 7 runs; three brokers, 0 of 8 |

**Decision.** The partitions decide, not the coordinator.

- A commit returns when every partition's last stable offset has passed its rows and the commit record reads as committed.
- `TransactionRecovery` runs before each session. If one partition has committed an open transaction, it sends `WriteTxnMarkers` to the others.
  It does so before fencing if the coordinator says `Ongoing`, because fencing aborts.
- A marker names an exact epoch, and each transaction has its own, so a late marker cannot end another transaction. The next epoch stays unused, because
  the timeout of a truncated transaction aborts with it.
- If the log ends inside an earlier transaction, partitions refuse its markers and the id stays in `PrepareAbort` or `PrepareCommit`. Weir takes the next of 32 ids.
  Two ids do not fence each other, but the commit record's offset is a [compare-and-swap](kafka-writer.md#protocol) for all writers.

## Options

Only the chosen one was built for open transactions.

| Option | Why not |
| --- | --- |
| Require the flush setting, or set `flush.messages=1` on `__transaction_state` | It does not cover the skipped markers. The second also changes a topic that all clients share |
| Commit the rest with `EndTxn`, which needs no permission on the cluster | It cannot reach a lost producer id. After a stale read it could commit a later, half-written transaction |
| Abort the rest, and write only the missing shards again | A lost producer id still needs `WriteTxnMarkers`. If the commit record is already visible, it takes a second record for that checkpoint, or a transaction without the compare-and-swap |
| Treat each unknown producer as lost | `ListTransactions` hides the ids that a principal cannot describe, so Weir could break another client's transaction. It checks for its own header or commit record instead |
| Trust one coordinator that reports an old state | A deposed one does so too. Weir asks all brokers before it leaves an id or aborts by marker. Two changes of the coordinator within those requests could still mislead it |

## What the review of the first version found

Each of the first four was reproduced on a real broker.

- An open transaction of a fallback id stayed open when that id's log was truncated too: fencing aborted nothing.
- Only the last 8 offsets were searched for the commit. Rows of an unfenced stale writer hid it, and **907 rows were repeated**. The search now goes back to the last committed batch.
- With `transaction.version` 2, a marker has the next epoch, so a usable id counted as blocked.
- With version 1, the stock producer took consecutive epochs, so an old transaction's timeout aborted the next one.
- Partitions expire an idle producer id after a day, which removed the evidence both of a partial commit and of a blocked id.

`RowLossDetector` at first kept its own search of 8 offsets, because a longer one would read every aborted checkpoint at each recovery. That was wrong: at `aa1ce04`,
a checkpoint whose commit record was lost was published again without an error, if another producer's aborted rows followed it, or if its rows were only in a
partition added since the last commit record. `KafkaSinkPowerLossTest` reproduces both. `UnrecordedRowDetector` searched back to the last committed batch in those two cases, until [one rule](kafka-publication-rule.md) replaced it.

## Cost

`KafkaSinkBenchmark OUTPUT direct 3000000 262144 3`, three brokers on one idle machine, three alternating runs:

| Median | `81f0739` | `1475996` |
| --- | --- | --- |
| Small commit | 64, 59, 59 ms | 65, 56, 59 ms |
| Opening a session | 32, 33, 31 ms | 33, 28, 34 ms |
| The last checkpoint of 3 million rows (one value) | 1.36, 1.01, 1.05 s | 1.12, 1.01, 1.02 s |

## If Kafka aborts the rest first

If the log ends inside the partly committed transaction itself, and its timeout passes before a session opens, Kafka aborts the rest.
A variant of the third option [repairs that](kafka-partial-aborts.md).
