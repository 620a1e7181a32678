# A checkpoint read back the retried tables of a compaction

**Found by** the independent test of the fix for lost compaction tables.

**How it showed.** With 503 for a third of the first upload tries, output stopped for 5 s instead of 0.8 s. Rows were exact.

**Cause.** The leader knew a table of a running step only by the name of its first try. It reported that name if the try had failed, and
[an earlier fix](bug-compaction-adopts-lost-table.md) applied each report to all tries. It also missed the loss of a later try if the first had left an object.

**Fix.** A report applies only to the object that it names. An acknowledgement adds the confirmed try of each reserved name to its references (`ObjectTracker`), so the leader
compares the stored name with its listing. With the same script, the longest gap is 0.6 s, and the worker reads no compacted table (one run).

**Rejected.** Omitting a name from the report if any of its tries is listed would let the object of an unconfirmed try hide the loss of the confirmed one.

**Cost.** A worker keeps the names of its retried uploads for two checkpoints, or until their step ends. There is no new request, and no format or message has changed.

**Tests.** `LostTableTest.adoptsTableOfALaterTryWithoutReadingIt` and `GarbageFinderTest.reportsConfirmedTryOfAReservedNameOnlyIfItIsLost` replace the expected failure
`stores/adoption-rereads-retried-tables`. `LostTableTest.repairsTableOfACompactionStepThatOverlapsCheckpoints` now reports the stored name, as the leader does; its assertions are unchanged.
