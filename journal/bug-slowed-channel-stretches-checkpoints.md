# A channel that becomes slow during a backlog delays checkpoints

**Found by** the independent test of files and the API.

**How it showed.** In a backlog, 2 million cheap records preceded those of one key that took 1 ms each. At an interval of 1 s, nothing was published for the remaining 46 s of the test.
After the load of a keyed table of 2 million rows, the same function had gaps of 8 and 17 s. 6e56040 has it too.

**Cause.** The send window holds 75 ms of records at their past cost.

1. All of them precede the next barrier, which therefore waits for 75 ms times the factor of the slowdown.
2. A credit at most halved the window, so the stall repeated at half its length.
3. Table rows call no function, so a load left a window that was far too large for the stream.

**Fix.** The second and third causes are fixed. A credit whose queue time exceeds the age at which senders stop (0.6 s with one hop) lowers the window at once
to what the receiver drained in the target time, but not below the initial size. A source sizes a read by the current window, not by that of its previous read.
The end of a table load resets the windows. In 200 s of the finder's job, one gap took 108 s, and all others at most 1 s. In a second run, the first checkpoint did not end within the 200 s.

**Cost.** After a receiver's pause of that length, the window needs a few round trips to regrow. The meter job read 48 million records from files, with `--cores 4` and an interval of 1 s, on an idle machine.
The median of five alternating runs was 10.2 s (9.6 to 10.4) before, and 10.3 s (9.5 to 10.7) with this fix and [the undone one of combiners](bug-combiner-flush-stretches-checkpoints.md).
These runs and the first one of 200 s preceded the lower bound of the initial size.

| Attempt that was not kept | Result |
| --- | --- |
| Lowering the window at once to its minimum | Fewer remote reads overlapped. The burst of `UncachedStateTest` at 600 ms a read took 65 s instead of 40 s |
| A window of at most 128 KiB, for the first cause | The first gap still took 7 s, and the meter job took 18.6 s (17.9 to 21.2) instead of 10.3 s |

**Open.** The first checkpoint after a slowdown is still late. A record's cost is known only after its call, and by then the whole window is sent.
A fixed limit that keeps the interval at 1 ms would have to be a seventh of the one above, and would fail again at 10 ms.
A bound needs a barrier that passes queued records and saves them, and then the rows of a checkpoint would no longer follow from the offsets in its commit record.

**Test.** `ExchangeTest.delaysOnlyOneBarrierIfSaturatedReceiverSlowsDown`, whose later barriers took up to 6 s before the fix, and `SlowFunctionTest.keepsIntervalAfterTableLoad`, whose checkpoint took 30 s.
The known issue `files/slowed-channel-stretches-checkpoints` shows the first cause. Its calls take 5 ms, so that it also fails if a busy machine keeps the window small.
