# The verifier rejected right output if a record started with a byte order mark

Found by the independent test of upgrades.

**How it showed.** `weir verify` listed the billing rows of such readings as unexpected.

**Cause.** It skipped the mark only at the start of a file and before a header.

**Fix.** It skips one at the start of each record, as the job does.

**Cost.** None.

**Test.** `FileInputTest.skipsByteOrderMarkOfEachRecord`.
