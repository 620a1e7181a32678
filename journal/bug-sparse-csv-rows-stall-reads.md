# Empty CSV cells took quadratic time

Found by the independent test of the fixes to formats. [The check of lines with the right cell count](bug-header-after-multiline-cell-swaps-columns.md) caused it.

**How it showed.** With 2,000 columns and a trailing separator, a row that had only its first cell took about 80 ms.

**Cause.** Each empty cell matched the empty last name after a search of all names, and the row was then compared once for each name.

**Fix.** A row is compared with all column names only if it has a field's name, and then through sorted sets. The first fix was still quadratic for a job of one field in rows that name it.

**Cost.** [None was measurable](bug-ambiguous-csv-line-is-misjudged.md).

**Test.** `CsvAppendedHeaderTest.readsBoundedNameCountPerCell` allows four reads of a column name for each cell. It replaces a timed script.
