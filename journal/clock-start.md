# A clock starts at the median of its first three values

**Problem.** A partition's first record started its clock. A stray one moved the watermark, which then had to be taken back: a halt, a decision on a
published record, barriers that waited for the second record, and a first watermark that expired no state. That code had 23 bugs, 9 of them regressions,
and [one could not be fixed](bug-stray-first-record-paused-by-drift.md) under that contract.

| Option | Result |
| --- | --- |
| The first value, checked against the second | Until the second exists, other partitions close its windows |
| The minimum of two values | A stray value in the past starts the clock, and the correct ones then halt the job as a jump |
| The median of three values | Chosen. One stray value in either direction moves nothing. An idle partition needs three heartbeats |

The third record is checked against the median like any later record. Without that, a stray third value would move the clock under `--clock-confirmation 0s`.
A rejected third record is invalid, so it starts no clock.

## Earlier checkpoints

`ClockMigration` turns a clock that one record set into the partition's first value. Manifest 5 marks those. For older ones, `FirstRecordSearch` reads the start of each partition
again. At first one with over 10,000 offsets was not read, because its start is usually deleted and every upgrade would halt; a tester lost alarms that way, with 10,001 invalid or deleted records
before a stray one. A plausibility check against the next records or the wall clock still guessed, so all partitions now follow one rule.

The search used to trust a clock after three failed tries, which a fetch of 4 s caused, and also one within a jump of the other clocks. It now waits for a slow answer,
and throws after 30 s of outage. For deleted records, these options were considered:

| Option | Result |
| --- | --- |
| Trust the clock | Alarms were lost |
| Always make it a first value | A late reading right after the upgrade counts as on time |
| Always halt | Halts [correct jobs](bug-old-job-halts-at-late-reading.md) |
| Halt unless one of the next two records reaches the clock, or it is the lowest | Chosen |

The migrated partition keeps the watermark that its functions have acted on, and the source's lowest expiry limit. A record before that watermark halts the job.
Only manifest 5 proves that a job watermark stems from first records alone and has closed nothing, so only there is it cleared.
An older manifest of a job with replaced input looks the same, and clearing its watermark would reopen windows.

## Replaced tests

The tests of the halts and decisions on first records are deleted with that code. `SavedClocksTest` and `JobPreparerTest` cover the three former expected failures.
`old_stray_clock.py` now also starts the clocks when it converts a manifest to version 4.
