# Two quote characters in a TSV file merged all rows between them

Found by the independent test of files and types.

**How it showed.** 1,000 rows became one record, in which the first order had the amount of the last.

**Cause.** Files with tabs were read with the quoting of CSV, although many programs write them without any.

**Fix.** With a tab or `|` as separator, the job halts at a joined record whose first and last lines each have the header's cell count when quotes are text. A real quoted cell has that form only if it contains separators.

**Rejected.** Reading such lines as separate records: if the cell is really quoted, its content would become rows. Never joining lines: spreadsheets do quote TSV cells.

**Cost.** A quoted cell with both line breaks and exactly that many separators now halts the job.

**Test.** `FileMisreadTest.haltsAtQuotesThatCouldMergeRows`.

`MeterRandomInputTest` generates two such files among its 200. It expects the halt at exactly those, and compares the job with the verifier on the others.
