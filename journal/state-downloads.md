# State: refilling the disk cache after a loss

## Problem

At 16 GB a worker, the survivors of a loss download its history. On one core that left 4% for the tasks (`scale.md`). Pacing the downloads
to a fifth of the cores helped, but they still began with the replay's first checkpoint, when lag is at its peak. The pacing was also a
sleep in the command line's code, which the simulator never ran.

## Options

| Option | Verdict |
| --- | --- |
| No download | Every late reading would be a remote read for 35 days. At 1% late readings that is a third of a worker's CPU (`state-scenarios.md`) |
| Wait until the first checkpoint is published | That checkpoint covers only the oldest seconds of the backlog; the replay goes on long after it |
| Wait until the replay has caught up | A job that is slow because of its remote reads would wait for ever. A worker also knows only its own sources |
| **Wait two intervals, at most 2 minutes** | Chosen. A job within its lag target has published its backlog by then |

Downloads also pause from each trigger to the acknowledgement, and then take a fifth of the cores, by a timer instead of a sleeping thread.
A download that has started is not interrupted; it has at most about 32 MiB.

Value and map state that does not fit into memory is the exception. The replay itself reads it, so its download is neither paused nor
paced. It used to be paced with the history.

`state-scenarios.md` has the restore under late readings with these rules. The lag at production density is in docs/capacity.md.

## A pause without a limit

The independent check (independent-check.md) saw three jobs replay slowly, with flat disk caches and workers that waited for remote reads. A checkpoint paused the refill
until its acknowledgement, so checkpoints that were slow for lack of a cache kept the cache from filling. That pause now ends after a tenth of the interval. The cause is inferred
from the code and those samples; the gain was not measured on separate machines.
