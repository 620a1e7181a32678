# A null in the position of a job's own source disconnected every worker

**Found by** the independent test of the stores.

**How it showed.** Each worker rejected the deployment and dropped all its attempts. A healthy job reached epoch 57 in 15 s.

**Cause.** Since [malformed reports are refused](bug-malformed-report-kills-coordinator.md), a receiver refuses null in a required component, but nothing checked `PartitionPosition.details`.

**Fix.** The constructor turns null into an empty string, also for stored manifests. Senders still do not check the other components.

**Cost.** Such a source gets an empty string back.

**Test.** `NullDetailsTest`.
