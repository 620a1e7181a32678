# The repetition of a cancelled stop stopped the resumed job

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** A stop waited for a worker, and a cancel ended it. Its 409 was lost, and the job was resumed. The repetition then stopped the job.

**Cause.** A cancel recorded the ids of the submissions and upgrades that it withdrew, but not those of stops.

**Fix.** A cancel that ends a job writes the ids of its pending stops as withdrawn, together with the goal. A stop with a withdrawn id is refused, unless its savepoint is published.

**Cost.** These ids share the limit of 64.

**Test.** `RequestIdTest.refusesRepetitionOfCancelledStop`, in the simulator. The finder's script passed on real processes.
