# A row of empty cells failed an import

**Found by** an independent test of imports.

**How it showed.** A CSV file from a spreadsheet ended with `,,,`, and the import was refused at that line.

**Cause.** For a stream, such a row is an invalid record with an offset, and an import refuses every invalid record.

**Fix.** An import skips it, as a parameter table does. It has no data that could be lost.

**Test.** `MeterImportTest`.
