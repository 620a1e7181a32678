# A distinct count refused a new enum constant

**Found by** an independent test of operators.

**How it showed.** In its key or its value (`operators/distinct-count-refuses-new-enum-constant`).

**Cause.** The codec of the pair did not forward the upgrade of its two codecs.

**Fix.** It does now.

**Cost.** None.

**Test.** `ContinuedStateTest.continuesDistinctCountWithNewEnumConstants`.
