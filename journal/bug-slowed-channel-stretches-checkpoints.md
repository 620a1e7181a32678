# A channel that becomes slow during a backlog delays checkpoints

**Found by** the independent test of the core.

**How it showed.** In a backlog, 2 million cheap records preceded those of one key that took 1 ms each. At an interval of 1 s, nothing was published for the remaining 46 s of the test.
After the load of a keyed table of 2 million rows, the same function had gaps of 8 and 17 s. 6e56040 has it too.

**Cause.** The send window holds 75 ms of records at their past cost.

1. All of them precede the next barrier, which therefore waits for 75 ms times the factor of the slowdown.
2. A credit at most halved the window, so the stall repeated at half its length.
3. Table rows call no function, so a load left a window that was far too large for the stream.

| Attempt that was not kept | Result |
| --- | --- |
| 04bd69af: lowering the window at once after a credit that was queued for 0.6 s, and resetting it after a table load | Only the first gap remained, of 108 s in one run and over 200 s in another. But with a callback of 0.9 s and a round trip of 250 ms, its independent test saw a lag that grew without a bound, where 6e56040 has 2.5 s. Undone |
| Lowering the window at once to its minimum | Fewer remote reads overlapped. The burst of `UncachedStateTest` at 600 ms a read took 65 s instead of 40 s |
| A window of at most 128 KiB, for the first cause | The first gap still took 7 s, and the meter job took 18.6 s (17.9 to 21.2) instead of 10.3 s |
| Lowering the window after two slow credits in a row with no barrier between them, which excludes callbacks | In `ClusterModel`, later checkpoints stayed below 2 s with one worker, but took 3.4 s with two and 7.7 s with 20. A worker's requests are answered together when other workers' bytes fill the queue |

**Fix of the third cause.** When the streams start, each window returns to at most its size at the start of the attempt (`SendWindow.discardGrowth`), so a replay keeps its inherited one. A source also fits each read to the current window.
After a table of 2 million rows, the longest gap of a function of 1 ms fell from 28 s to 1 s, in one run each. `ExchangeTest.discardsWindowOfTableLoad` shows it. The cost is a few round trips of growth after each load.

**Open.** Untried for the second cause: a credit that reports the receiver's time in records alone. The first has no such fix. A record's cost is known only after its call, and by then the whole window is sent.
A fixed limit that keeps the interval at 1 ms would have to be a seventh of the one above, and would fail again at 10 ms.
A bound needs a barrier that passes queued records and saves them, and then the rows of a checkpoint would no longer follow from the offsets in its commit record.
A rollback would keep that property, and was designed but not built. A task that predicts a very long wait restarts the job, and each source replays with the least window
from the offset of its last prompt credit to the last offset that it had sent. One offset from the slow task is not enough, because every other partition of a hot key would cause its own restart.
A slowdown that ends by itself would then cost a recovery.

**Test.** The expected failure `files/slowed-channel-stretches-checkpoints`. Its calls take 5 ms, so that it also fails if a busy machine keeps the window small.
