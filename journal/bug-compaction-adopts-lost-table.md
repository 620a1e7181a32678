# A compaction's table that a listing had found missing was adopted without a repair

**Found by** the independent test of the fix for suspect tables. The store lost a table of an unfinished compaction, and a listing reported it before
the compaction ended. Later checkpoints referenced the lost table until the next listing, up to an hour later. A worker that lost its disk meanwhile
halted the job. Published rows were exact.

**Cause.** A snapshot checked its runs only against new reports, and before it adopted finished compactions. Also, the leader reports a table of a
running step by its reserved name, which did not match a table that a later upload try had stored.

**Fix.** A snapshot first adopts compactions, and then checks its runs against all reports. `SuspectObjects` matched every try of a reported name, which [a later fix](bug-adoption-rereads-retried-tables.md) replaced.
An intact table is still read only once for each report.

**Rejected.** Abandoning a compaction that has a reported table would also discard intact work, because the name of a failed first try is reported too.

**Cost.** After a worker's first report, each snapshot makes one lookup in memory for each table. A table of a later try is read once if a listing
overlaps its step. No format has changed.

**Test.** `LostTableTest.repairsTableOfACompactionStepThatOverlapsCheckpoints`, with a report before the adoption.
