# A repeated reading recreated an erased meter

**Found by** an independent test of defaults.

**How it showed.** `defaults/reading-billed-again-after-erasure`: the bill returned, and a revision with 1 reading replaced one with 60.

**Cause.** The erasure removed the masks with which the meter job finds duplicates.

**Fix.** The job keeps the index of the meter's last window until that expires, and rejects readings up to it as `expired` (`ErasureMark`). `KeyedContext.runAfterErasure` lets a function store such a mark. The erasure's watermark would not do as the limit, because it depends on timing.

**Cost.** One lookup for each reading that is not in its meter's latest window. `weir state get` and an export show the mark, so that an import keeps it; a declared read does not.

**Test.** `MeterFunctionTest.rejectsReadingsOfErasedWindowsUntilTheyExpire`.
