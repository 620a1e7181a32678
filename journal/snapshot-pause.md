# The pause at a barrier

## Problem

No task may pause more than 50 ms for a snapshot. With 3 million meters on 16 tasks the pause was 182 to 343 ms, and 0.6 to 1 s at the first
checkpoint under load. state-alternatives.md had chosen a copy at the barrier, because a microbenchmark copied a task's rows in 6 to 8 ms.
**That guess was wrong.** The real pause also held 125,000 billing callbacks and a scan of the whole table, in code that runs once in 10 s and is
therefore compiled late. A faster copy could not bound the first pause; only doing no work for each row at the barrier could.

## Options

| Option | Result |
| --- | --- |
| Leave callbacks out of the reported pause, as timers are | Rejected: the task takes no input during them |
| Run callbacks on the frozen copy, in a background thread | Not built. It needs a second, pure kind of callback that can read one value only, and leaves the copy in the pause |
| Copy-on-write of pages | Not built. Random updates copy nearly every page, and another thread would read live rows |
| Copy-on-write of rows, on the task's own thread | **Chosen** |

## Design

A table has two sets of dirty rows and two sets of marks. A barrier swaps each pair, which visits no row. The task then alternates one step of input with one step
of callbacks or copying. A lookup copies a frozen row before it returns it, and a key's due callback runs before any later record or timer sees the key. No other
thread reads a live row.

A callback that runs after its barrier cannot change the snapshot, and cannot reach a downstream task in time. So a function opts in, with
`isCheckpointCallbackReadOnly`, and a write or a shuffle in such a callback throws. Other callbacks still run before the barrier, in the pause.

## Measurements

`bin/benchmark failure --fault none -- --parallelism 16`, 3 million meters at 200,000 events/s, on a loaded machine; the worst task of each checkpoint.

| Step | Pause of each checkpoint, ms |
| --- | --- |
| Before (idle machine) | 182 to 343; the first 600 to 1,000 |
| Rows and callbacks after the barrier | 8, 80, 76, 109, 44, 20, 57, 28 |
| The retirement scan after the barrier too | 4, 6, 2, 7, 4, 6, 2, 1 |

The first step left the scan in the pause, on the estimate that it takes 5 ms. It took up to 100. The scan now runs a page at a time after the copy, and
the rows that it finds join the next snapshot. **The price is one more run in the delta chain**: three instead of two when two thirds of the keys change in
each interval, so a restore reads half as much again of the hot tier. Including the rows in the same snapshot would need a copy of every clean row that is used during
the scan; counting rows by sequence number would avoid the scan, but one wrong count would drop live rows.

On the idle machine with 30 GB, the worst pauses of three runs were 47, 13 and 36 ms, faults included. What the longest ones wait for was not profiled.

The work did not shrink, and now counts as upload time.

## Tests

The first test asserted that records ran between callbacks in the job harness. None did, because simulated tasks take no time and the first step finished all callbacks. The
steps now start at one callback and grow, which also lets held input start at once. The simulator then interleaves them: it detects the `callback-overtaken` mutation at
seed 4. The store's model test runs operations, timers and crashes between the steps of a copy.
