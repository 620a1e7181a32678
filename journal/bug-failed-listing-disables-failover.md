# While listings failed, a worker that was cut off kept its tasks

**Found by** the independent test of the latest fixes.

**How it showed.** S3 answered all listings with 503 or 403, which the job tolerated. Nothing was published while one of two workers was then cut off. No release had it.

**Cause.** The [first fix for a slow store](bug-slow-store-disables-failover.md) let the cleanup's listing fail the probe, so the healthy worker failed too.

**Fix.** The cleanup runs in the background, so it can neither fail nor delay the probe. It deletes the probe's own object before it lists.

**Cost.** The probe no longer tests a worker's permission to list.

**Test.** `StoreProbeTest.passesAndDeletesItsObjectIfListingFails`.
