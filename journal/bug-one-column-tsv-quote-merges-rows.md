# Quotes merged the rows of a TSV file with one column

**Found by** the independent test of the fixes for files.

**Symptom.** Four lines gave two rows.

**Cause.** The header had no tab, so [the check of ambiguous quotes](bug-tsv-quote-merges-rows.md) was skipped.

**Fix.** For one column, the extension `.tsv` enables the check.

**Cost.** A quoted line break in such a file halts the job.

**Tests.** `FileMisreadTest.haltsAtQuotesThatCouldMergeRowsOfOneColumn`.
