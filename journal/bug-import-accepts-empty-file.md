# An import accepted an empty file

**Found by** an independent test of a utility's operations.

**How it showed.** A failed export left a `--totals` file of 0 bytes. The import completed, and that region's bills restarted from zero (`utility/import-accepts-empty-export`).

**Cause.** The file source takes a file without text for one without records.

**Fix.** An import refuses a file that has only blank lines, compressed or not. A CSV header without rows is still accepted.

**Cost.** An empty JSON Lines file must be removed, because it cannot be told from a failed export.

**Test.** `MeterImportTest.refusesEmptyFileButNotHeaderWithoutRows`.
