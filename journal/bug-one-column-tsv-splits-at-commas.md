# A `.tsv` file of one column was split at commas

**Found by** the independent test of the connectors.

**How it showed.** The row `Smith, Ann` was invalid. 6e56040 has it too.

**Cause.** A header of one column matches every separator, and got the comma.

**Fix.** It gets the tab if the file's name ends in `.tsv`.

**Cost.** None.

**Test.** `FileMisreadTest.keepsCommasInTsvFileOfOneColumn`.
