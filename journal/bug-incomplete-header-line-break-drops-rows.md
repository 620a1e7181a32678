# Rows below an incomplete CSV header with a line break were dropped

**Found by** the independent test of the fixes for files.

**Symptom.** The first of two concatenated exports lacked a column, and its rows were skipped as a title.

**Cause.** The check of title lines split one physical line, so an open quote hid the header.

**Fix.** The check joins quoted lines, as the search for the header does.

**Cost.** None.

**Tests.** `FileMisreadTest.refusesRowsBelowIncompleteHeaderWithLineBreak`.
