# A meter job of the first release kept an unsafe clock rule

**Found by** an independent test of defaults.

**How it showed.** One stray heartbeat suppressed an alarm (`defaults/upgraded-meter-job-suppresses-alarm`).

**Cause.** A job that was saved without `--clock-confirmation` continued with `0s`.

**Fix.** An endless one is refused until the flag is given (`JobArguments.requireAddedParameter`).

**Cost.** Such a job halts if it runs through the change of release.

**Test.** `MeterUpgradeTest`.
