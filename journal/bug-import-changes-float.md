# An export and import changed a float

**Found by** an independent test of backups and imports.

**How it showed.** 7.038531E-26 became the next `float` (`backup/import-changes-float`).

**Cause.** The export tested each value's round trip with a text parser, but the import read it through a token buffer, which rounds to `double` first.

**Fix.** The import parses each field's own text, with the method that the export's test calls.

**Cost.** Each field is scanned twice, instead of being buffered.

**Test.** `EntryJsonTest.keepsFloatThatRoundsDifferentlyThroughDouble`.
