# A row that 6e56040 took for a header was restored as one

Found by the independent test of [the fix for restored headers](bug-restored-csv-header-halts-job.md), which caused it.

**How it showed.** In a job of one field, 6e56040 had dropped the record `text,` below `text,note`. The resume was not refused, and finished with 20,001 of 20,002 rows.

**Cause.** The restore guessed the previous header by trying the reversed column order, in which the line is no valid record.

**Fix.** If the saved line of a file of two columns is no header below the first one, the restore applies the file's headers up to that line.

**Cost.** Each restore of such a position reads the file up to it, which was not measured.

**Test.** `CsvHeaderRestoreTest.refusesRecordThatWasSavedAsHeader`. The resume from real state of 6e56040 was refused too.
