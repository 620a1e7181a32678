# `--replace-input` was refused after one source had finished

**Found by** a review of the code.

**Symptom.** A function read a finished and an unbounded source. A fork with `--replace-input` was refused: `The job has read its input to the end`.

**Cause.** Each new partition took the watermark of its saved source, which is the maximum once that has finished.

**Fix.** The replacement of a finished source starts as a source with a new name does, at the watermark of the functions that it feeds. It is still refused if all input of such a function has ended, since its timers have fired.

**Cost.** The replacement [lost the saved clock](bug-replaced-finished-source-loses-clock.md).

**Tests.** `EventTimeUpgradeTest.replacesInputAfterOneSourceHasFinished`.
