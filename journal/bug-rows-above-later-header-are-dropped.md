# Records below an incomplete first CSV header were dropped as a title

Found by the independent test of the connectors.

**How it showed.** Of two concatenated exports, the first lacked a column. Its 90 records vanished, with exit code 0.

**Cause.** The search passed the incomplete header, and lines above the header were refused only if they were valid under the later one.

**Fix.** The file is refused if a line above the header follows one with several cells that names at least half of the fields.

**Cost.** A saved job that has read such a file halts at its resume.

**Test.** `FileMisreadTest.refusesRowsBelowIncompleteFirstHeader`.
