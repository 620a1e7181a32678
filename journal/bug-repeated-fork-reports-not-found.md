# A repeated start from a savepoint reported a missing savepoint although its job ran

**Found by** the independent test of the stores.

**How it showed.** The reply to `submit --from-savepoint` was lost, and the savepoint was deleted before the repetition. The command exited with 4.

**Cause.** The leader looked the savepoint up before it recognized the repetition.

**Fix.** It first compares the origin in the new job's record, by [the same rule](bug-repeated-fork-confirms-other-job.md) as the client. While the first attempt is still in progress, the repetition uses the savepoint that this attempt retains.

**Cost.** None.

**Test.** `RepeatedSubmissionTest`, in the simulator.
