# A confirmed clock, and limits that survive an upgrade

## The clock

**Problem.** The clock was the highest `received_at`. One value 55 minutes ahead was below `--max-clock-jump`, moved the watermark, and kept 45 minutes of
readings out of the alarms with no error. A new partition had no clock, so its first record was neither checked nor open to a decision. An outage of 61 minutes halted the job once for each partition.

**Decision.** The clock follows a jump only when a run of records spans `--clock-confirmation` ([the rule](../docs/meter-job.md#the-clock)). The run is two numbers, since only its bounds matter.
`PartitionClock` has the rule and `ClockGuard` the halts. Every halt needs a value more than `--max-clock-jump` after the clock or more than `--retention` before it,
so a usual record costs those two comparisons, as before, and one with the next offset that has a decision.

What a decision on a range covers:

| Option | Result |
| --- | --- |
| Every record in the range | Decisions are saved. A range that rejects a clock which was one day ahead would reject the correct readings of the next day. Not built |
| Every record in the range that halts | The wall clock would decide whether a record is rejected. Not built |
| **Every record in the range that starts a clock, or would halt at some wall-clock time** | Chosen. Correct readings in the range are never ahead by that much |

A decision on one record now counts whether or not the record would halt. That has two consequences, and both are refused at preparation: a rejection of a record
that was already read, which was ignored in silence, and another first source, which would inherit the saved decisions on `0:1200`.

A job that was saved without the parameter keeps `0s`. Recording `0s` at its first resume looked simplest, but `weir run` repeats the same command, whose default of `1m` would then
differ from the saved value. `getAddedParameter` leaves the parameter out of the manifest until it gets another value.

## Expiry

**Problem.** Raising `--retention` from 35 to 70 days let a retransmitted reading pass step 4 although its window and its month had been dropped. It replaced 744,000 mWh with 1,000.
The store already kept its own limit from moving back; the job computed another from the new retention.

| Option | Result |
| --- | --- |
| Refuse every higher retention | Right, but the retention could never grow |
| Ask the time map whether a time has expired | A task without stored entries has no snapshot root and so no limit; the answer would depend on the parallelism |
| One limit for the job, from the job watermark | Safe for the state, but it moves the limit of each partition that is ahead back |
| Send the limit with each record | It would enlarge every shuffle for a decision that needs no state |
| **One limit for each partition, saved with its watermark** | Chosen: `EventTime.withRetention` and `getExpiryLimit`, before the first shuffle |

The manifest also records each time map's retention and limit. `EventTimeUpgrade` raises the limit of every partition that feeds a map to the map's, which covers added sources, replaced input
and manifests before version 3, whose retention is read from the snapshot roots. A job that raises a retention and has no such limit is refused.

## The other changes at an upgrade

| Change | Finding |
| --- | --- |
| Allowed delay | The watermark already kept its maximum. A lower delay now applies at the restore, and not at the next record |
| Clock confirmation | The clock only advances under any value. `0s` discards a saved run |
| Time zone | A month's totals are stored under a time that no zone affects, so each reading still counts once |
| Window size, slide, gap or kind | Already refused, by the state's schema or name. Windows have no allowed lateness |
| `--bounded` | Already refused by the Kafka source |
| Input format | It applies from the savepoint's offsets; a record in the other format is an `invalid` row |
| An added source, or replaced input | It starts at the job watermark, and now has a clock and an expiry limit |
| A saved source that starts to feed a saved function | If it was behind, its records reopened windows that had fired. Now refused |
| An added function | It started with no watermark, and now starts at that of its sources |
