# A compaction's table that needed a second upload try lost its local copy

**Found by** the independent test of the fix for suspect tables. A compaction's upload failed once, and its step lasted beyond the next checkpoint.
When the store later lost that table, the job restarted repeatedly or halted, although its disk cache was healthy and large enough. Published rows were exact.

**Cause.** Each checkpoint pinned the reserved names of a running step, which are those of first tries. The copy had a name that ends in `-try2`,
so it was unpinned and deleted.

**Fix.** In `LocalCopies`, a reserved name keeps the pin of every try of its upload, by the rule that the collector uses (`UploadNames.containsAnyTry`).
With the same script, the worker uploads 47 local copies, and the job stops without a restart.

**Cost.** There is no new request, and no format has changed.

**Test.** `LostTableTest.repairsTableOfACompactionStepThatOverlapsCheckpoints`, with a failed first try.
