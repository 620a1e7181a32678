# An upgrade waited without a timeout in its last step

**Found by** the independent test of the fixes for withdrawn requests.

**How it showed.** The only worker was killed while it repeated the checks against the upgrade's savepoint. `weir upgrade` printed nothing for 57 s, and the upgrade was applied when a worker returned.

**Cause.** In its last step, only the preparation answers an upgrade, and the timeout for missing workers did not end that preparation.

**Fix.** The timeout fails the preparation if no worker responds. The job keeps its previous configuration. While a worker responds, the preparation continues, since it needs only one. The message advises a lower `--min-workers` only if that setting exceeds 1.

**Cost.** The upgrade must be repeated, and its savepoint remains.

**Test.** `WaitingJobUpgradeTest.refusesUpgradeWithoutWorkersInLastStep`, in the simulator.
