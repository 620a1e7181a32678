# A `.tsv` file of one column is split at commas

**Found by** the independent test of the connectors.

**How it showed.** The row `Smith, Ann` was invalid. 6e56040 has it too.

**Cause.** A header of one column matches every separator, and got the comma.

**An attempt that failed.** ffe5b796 chose the tab if the file's name ends in `.tsv`. Its independent test found that a value with a trailing tab became invalid, a title with a comma was refused, and a second header `id,name` was published as a row. It was undone.

**Open.** Quote such values.

**Since fixed:** such a file has the tab as its separator. `FileMisreadTest.splitsTsvFileOfOneColumnOnlyAtTabs` tests it.
