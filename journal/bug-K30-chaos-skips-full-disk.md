# `weir chaos` passed although it had skipped a fault

**Found by** a review of the history.

**Symptom.** For a user who may not mount a tmpfs, each full-disk fault counted as injected, and the run ended with `PASSED`.

**Cause.** The skip was only text in the fault's line.

**Fix.** Skipped faults are counted. The run completes its other checks, and then fails with their number and the cause. No other fault reports a skip.

**Cost.** A run that draws this fault needs the right to mount a tmpfs.

**Test.** `ChaosCommandTest.failsIfAFaultWasSkipped`, whose `mount` always fails.
