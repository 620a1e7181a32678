# A record of a sealed input type could never be decoded

Found by the independent test of files and types.

**How it showed.** Each `Withdrawal` was read as a `Deposit` with the same fields.

**Cause.** The record is selected by the present fields alone.

**Fix.** Deriving the format refuses two records with the same field names, for every kind of input and in the test harness.

**Cost.** A saved job with such a type needs a corrected jar.

**Test.** `DerivedFormatTest.refusesSealedRecordsWithEqualFields`.
