# The replacement of a finished source halts at a false clock jump

**Found by** the independent test of stores and operations.

**Symptom.** A bounded source has finished more than one maximum clock jump ahead of an idle source of the same function. Under `--replace-input`, its replacement continues 100 ms after its last record, and the job halts.
The message offers `--on-clock-jump ...=accept`.

**Cause.** `SavedClocks.createPartition` [starts the replacement as a new source](bug-finished-source-refuses-replaced-input.md), so its clock is at most that of the idle source.

**Fix.** The new partition has a `replacedClock`, from which a jump is measured until its own clock has passed it. Its watermark is still that of the function.

**Considered.** Keeping the saved clock would raise the replacement's watermark too, and could make its records late. Starting with a run at the saved clock only postpones the halt, because a jump is measured from the clock to the start of the run.

**Cost.** One optional field in manifest version 8.

**Test.** `EventTimeUpgradeTest.measuresJumpOfReplacementFromClockOfFinishedSource`.
