# Bounds of `StoreCostTest` were loosened without a check

Found by a review of the history. This check is by a developer who wrote neither commit. The test is deterministic; the values are measured.

| Commit | Bound | Before | After | Measured | Now |
| --- | --- | --- | --- | --- | --- |
| deb1713 | Objects in `uploadsOnlyChangedRows` | below 16 | below 48 | 41 | below 42 |
| 8f3e4ec | Stored size in `mergesNothingWhileRowsChangeInTurn` | 1.5 times | 1.75 times | 1.504 | 1.55 times |
| 8f3e4ec | Uploaded bytes in the same test | 1.1 times | 1.25 times | 1.156 | 1.2 times |

**Verdict:** both commits loosened the test further than they had to. Neither hid a fault.

- deb1713 changed the design on purpose: a resident tree may have 40 runs instead of 8, for [fewer uploaded bytes](short-checkpoints.md). So 16 was no longer the right bound, but the design gives 41, not 47.
- 8f3e4ec, whose subject does not mention it, changed two bounds of a test that deb1713 had added five minutes earlier. Today's code exceeds the first bounds, and no document promises them:
  retirement may add a quarter.

The bounds are now just above the measured values. The first ones cannot be restored without changing how much retirement rewrites.
