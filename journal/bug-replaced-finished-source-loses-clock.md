# The replacement of a finished source halts at a false clock jump

**Found by** the independent test of stores and operations.

**Symptom.** A bounded source has finished more than one maximum clock jump ahead of an idle source of the same function. Under `--replace-input`, its replacement continues 100 ms after its last record, and the job halts.
The message offers `--on-clock-jump ...=accept`.

**Cause.** `SavedClocks.createPartition` [starts the replacement as a new source](bug-finished-source-refuses-replaced-input.md), so its clock is at most that of the idle source.

**Open.** No fix was tried. Keeping the saved clock would raise the replacement's watermark too, and could make its records late.

**Test.** The expected failure `stores/replaced-finished-source-loses-clock`.
