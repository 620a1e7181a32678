# A source without event time beside one with event time

## Problem

A function's watermark is the lowest of its sources' watermarks, and a source without event time has minus infinity until it ends.
One such source on Kafka therefore stopped every timer of a two-input function. The status said "Nothing holds the job up", because it
compared partitions only within one source. The watermark metric was absent, so its alert could not fire. The test kit passed the
job, because its input ends, and all timers fire then.

## Options

| Option | Outcome |
| --- | --- |
| Leave such a source out of the minimum | Rejected. A timer would see whichever of the source's records had arrived, so results would depend on timing. A bounded table, for which timers now wait, would lose that too |
| Refuse the graph only if the source is unbounded | Rejected. A flag selects the source, so the job would pass on files and in the test kit, and be refused on Kafka |
| Halt at the first `registerTimer` of such a function | Rejected. It has the same problem with bounded input, and reports at run time what the graph already shows |
| Refuse every keyed function that both kinds of source feed | Chosen. The rule depends on the graph alone, so the test kit and the engine agree |

The price is that two working kinds of job are refused: those with a bounded second source, and those without timers. They continue with an
explicit `EventTime` that returns `NO_CLOCK`.

## Status

The first idea was to compare all partitions of all sources. That blames a source which feeds only an output and holds nothing back.
The status therefore follows the stages' inputs, and names for each stage the slowest partition that feeds it.
