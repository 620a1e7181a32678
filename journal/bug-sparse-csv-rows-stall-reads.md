# Empty CSV cells took quadratic time

Found by the independent test of the fixes to formats. [The check of lines with the right cell count](bug-header-after-multiline-cell-swaps-columns.md) caused it.

**How it showed.** With 2,000 columns and a trailing separator, a row that had only its first cell took about 80 ms.

**Cause.** Each empty cell matched the empty last name after a search of all names, and the row was then compared once for each name.

**Fix.** The check first searches the row for each name, and ends at the first that is missing. A job of one field also searched all names for each cell; it now does so only in a row that names the field.

**Cost.** One more pass over the cells of each record with text, which was not measured.

**Test.** `system-tests/known-issues/files/sparse-csv-rows-stall-reads/verify`.
