# An accepted CSV header was refused when it was restored

Found by the independent test of the fixes to formats. 6e56040 does not have it.

**How it showed.** A job of one field read the headers `cents,note`, `comment,cents` and `cents,remark`, beside 2,000 other files. It halted because the third was "not a CSV header".

**Cause.** With two columns, one name is a header only if it has changed its column. The restore compared it with the first header instead of the previous one.

**Fix.** The restore applies the headers up to the saved one. The first fix tried the other column order instead, and [accepted a misread record](bug-old-misread-row-restored-as-header.md).

**Cost.** Such a restore reads the file up to that header.

**Test.** `CsvHeaderRestoreTest`.
