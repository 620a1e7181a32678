# A row that 6e56040 took for a header is restored as one

**Found by** the independent test of [the fix for restored headers](bug-restored-csv-header-halts-job.md), which caused it.

**How it showed.** In a job of one field, 6e56040 had dropped the record `text,` below `text,note`. The resume was not refused, and finished with 20,001 of 20,002 rows.

**Cause.** `CsvFile.applySavedHeader` also tries the reversed column order, in which the empty cell makes the line no valid record.

**Open.** No fix was tried. The reversed order could be limited to files with a swapped header before that position.

**Test.** The expected failure `files/old-misread-row-restored-as-header`.
