# The meter job's state and decoder

## Problem

The whole engine has about 270 ns of CPU for each event, and the job's own code should take about 60 of them. A meter has
3,360 windows of history, of which a normal reading changes one.

## State layout

| Option | Outcome |
| --- | --- |
| A map state of windows and one of periods | Not built: two lookups and two dirty entries for each reading |
| One row with exactly one window; the previous window moves to the time map when the next one opens | Not built. The row has a fixed size, but each window's timer then reads the time map, and after a restore onto an empty disk those are remote reads for every meter at once |
| One row with every open window | Not built. A partition with no clock holds the job watermark back, so the row would grow by 2.7 KB a day and each reading would decode all of it |
| **One row with the current period and at most 8 open windows; all else in time maps** | Chosen. The usual row has 61 bytes, and an archived window about 13. A ninth open window moves the oldest to the archive still open, and its timer finds it there |

- The row records the highest archived window end, so opening a new window never reads the archive. A meter that moved between
  partitions can send an on-time reading for an earlier window; that case reads the archive, and finds out whether the window was emitted.
- The row has fixed-width fields. Varints would roughly halve it, but its length would change as the totals grow.
- `requestCheckpointCallback` doubles as the changed flag of the current period, so the flag costs no byte and no write at the checkpoint.
- An earlier period is archived under the second day of the next month in UTC. The local month end would be too early in a zone whose
  offset is not a multiple of 15 minutes, where the month's last window ends after the month does.
- The calendar is a cache keyed by timestamp, not by the span of a period or of the peak hours. A span needs reasoning about offset changes;
  a timestamp needs none, and all meters share it.
- The shuffled record keeps all five fields (32 bytes), although the engine also carries the key. A codec that drops a field
  would not return what it was given, and a duplicate's `detail` needs `received_at`.

## Decoder

One thread in a loop over 30,720 cached messages, on a machine with other load. Runs varied by a factor of 2; the table has the
best and the worst of three runs, in each of which the three decoders ran at the same time.

| Decoder | ns for each message |
| --- | --- |
| A loop over tags that fills a `long[5]`, with 8-byte loads for varints | 41 to 64 |
| The five fields in order first, in local variables, and the loop as a fallback | 39 to 59 |
| The same, with `Long.compress` instead of three mask-and-shift steps (chosen) | 26 to 36 |

The guess that the first version's three extra allocations were the cost was wrong: removing them gained little.
In the same loop the shuffle codec took 8 ns at best for a write and a read, and the keyed function with its row codec 40 ns.
That is about 75 ns in all, against the aim of 60. Two runs without huge pages took about twice as long in every part.

A property test compares the decoder with protobuf-java on messages with padded varints, unknown fields, groups and damaged bytes.
