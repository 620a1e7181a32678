# An accepted upgrade leaves its job waiting for heap

**Found by** the independent test of the division of heap.

**How it showed.** `weir upgrade --parallelism 250` exited with 0, and the job then waited.

**Cause.** `findUpgradeRefusal` checks the current plan, but the new plan spreads an earlier job differently.

**Open.** Untried: also refusing unless `hasSharesAfterChange`.

**Test.** The expected failure `stores/accepted-upgrade-waits-for-heap`.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
