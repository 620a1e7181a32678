# A stray first record silently suppressed alarms

**Found by** a review of the documented exceptions, and shown by the independent test of files.

**How it showed.** A partition's first `received_at` was 10 days too late. The job finished with exit code 0, no alarm, and a revision for every later reading.

**Cause.** The value that starts a clock was trusted, and only a record more than the retention behind it halted the job.

**Fix.** A partition's state keeps the offset of its first record until the next one has been compared with it. If the first is more than `--max-clock-jump` later, the task fails with a halt that names it.
No checkpoint is taken, so usually the first record has not been saved, and `reject` makes it `invalid` as any other.
If a checkpoint came between the two, its rows stand and the rejection discards its clock value (`SavedClocks`):

- If another partition has a confirmed clock, the job watermark is that one's, and the partition joins like an added one.
- If no partition has had more than one record, the functions' watermarks are taken back. They have closed no window, and a task now expires no state at its first watermark.
- If the job watermark has followed the stray value past other partitions' records, the rejection is refused, because their windows have closed.

**Designs that were dropped.**

- Holding the first record, or its watermark, until the second arrives changes what a checkpoint publishes for correct input: one heartbeat would no longer close a window.
- Publishing the prefix before the halt saves the stray watermark, and lets the other partitions run ahead of the halted one.
- Halting at a first record that is ahead of the wall clock misses this case, and would halt correct input with future times.

**A job that was saved without `--clock-confirmation`** still continues with `0s`. The contract says so, and any other value would change its rows without a decision; the changelog has the step to `1m`.
Its clock follows a single stray value of up to `--max-clock-jump`.

**Cost.** Manifest version 5 has the component `firstOffset`. Retention begins at a task's second watermark. `weir verify` cannot model a rejection that came after the record was published.

**Test.** `SavedClocksTest`, `ClockGuardTest` and `ClockModelTest.requiresDecisionOnStrayFirstRecord`. Three older examples in the last two began with what is now a stray first record, and got a second record before it.
Four of the simulator's fixed seeds reach the new halt. Its operator accepts such a record, so its input and its expected rows are unchanged.
