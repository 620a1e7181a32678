# When to trigger a checkpoint while a job is behind

**Problem.** On 128 workers, `2600439c` had a steady lag of 6.6 s with saves of 1.1 s and publications of about 2 s. While it was behind, each reading still cost a row,
although a checkpoint that covers a minute of input has one for four readings.

## A slow sink

A trigger was due as soon as only one checkpoint was unpublished. With a publication time `P` above the save time `S`, the new checkpoint then waited for `P - S`,
and the lag peaked at `3P`. A trigger that comes `S` before the sink is free gives `2P + S`, at the same throughput.

The end of a publication is predicted from the recent write time for each row, and the recent commit time. Too low a prediction gives the old behavior. Too high a prediction
leaves the sink idle for at most `S`, because the end of the publication triggers at once. A request for a checkpoint never waits.

In the simulator, with a publication of 2 s and an interval of 1 s (`SlowSinkTest`), the worst lag fell from 6.0 s to 4.0 s and 4.1 s, for a slow write and a slow commit.

## A backlog

The lag rises during an interval, so no long interval is free. After a recovery, intervals already doubled, which raises no peak if the replay is at least twice as fast as the input.
They now continue beyond the configured interval, up to the lowest of these limits:

| Limit | Why |
| --- | --- |
| A quarter of the backlog's age | A job that gains nothing lags by a quarter more, and a backlog of a few intervals changes nothing |
| Ten times the time from a trigger to its publication | Cheap checkpoints have nothing to gain |
| A thirtieth of the sink's timeout | A saved checkpoint cannot be split, so one that cannot be published in time would block the job |
| 30 s | A failure repeats that much work |

The limit of staged output still requests a checkpoint, and so does catching up. Files report no end offsets, so file jobs keep their interval.

| Option | Why not |
| --- | --- |
| Lengthen an interval only as far as the earlier peak of the lag allows | A job that just keeps up with short checkpoints would never reach the efficient size |
| Merge saved checkpoints at publication | It saves rows but not snapshots, needs the keys of encoded rows, and changes what a recovery counts in Kafka |

`bin/benchmark drain --meters 500000 --rounds 40 --cores 1 --skew 0.01 -- --checkpoint-interval 1s`, alternately on a loaded machine, with verified output.
A `--kafka-transaction-timeout` of 30 s turns the longer intervals off.

| 20 million events | Interval of 1 s | Longer intervals |
| --- | --- | --- |
| Commits | 23, 23, 18 | 9, 10, 10 |
| Rows, millions | 8.9, 9.5, 7.2 | 3.2, 3.1, 3.7 |
| Wall time, s | 28.8, 29.6, 23.3 | 19.5, 21.2, 20.1 |
| Events per CPU-second, thousands | 711, 699, 886 | 1,070, 978, 1,025 |

**The effect of either change on the lag of real processes is unmeasured.** With both, `bin/benchmark headroom --workers 5 --partitions 20 --cores 10 --slow-workers 0 --link-delay 5ms --broker-pause 250ms --rate 500000 --meters 3000000 --warmup 14s --phase 12s`
gave a worst steady lag of 2.1, 2.1 and 2.3 s, and drained 60 million events in 11.4, 21.2 and 17.5 s, with verified output. In the two slower drains, one publication took 9.9 and 6.1 s instead of 2 s, for an unknown cause.
The three runs without the two changes exceeded a timeout of 240 s that the others, at 226 to 240 s, had barely met, and left no figures.

## The status

Tasks that wait for a trigger return no credit, so with full output buffers the status blamed a channel. It now asks first why the last trigger was late.
