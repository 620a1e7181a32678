# A read without a range gave no window for an imported meter

**Found by** an independent test of a utility's operations.

**How it showed.** The answer had `"windows": []` until the meter's next reading (`utility/read-lacks-latest-imported-window`).

**Cause.** An import makes the empty window after the last imported one the latest, and the read looked only there.

**Fix.** If the latest window is empty, the read returns the one before it. `truncated` now also covers the windows that an import has dropped.

**Cost.** None.

**Test.** `MeterFunctionTest.readWithoutRangeFindsTheLastImportedWindow`.
