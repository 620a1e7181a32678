# A checkpoint reads back the retried tables of a compaction

**Found by** the independent test of the fix for lost compaction tables.

**How it showed.** With 503 for a third of the first upload tries, output stopped for 5 s instead of 0.8 s. Rows were exact.

**Cause.** The leader reports the names of failed first tries, which [now match later tries](bug-compaction-adopts-lost-table.md). That fix stays, because the bug without it was worse.

**Open.** No fix was tried. The leader should not report a reserved name whose confirmed later try is listed.

**Test.** `stores/adoption-rereads-retried-tables` in `system-tests/known-issues`.
