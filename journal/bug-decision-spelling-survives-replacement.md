# A decision with leading zeros was not replaced

Found by the independent test of the fix for saved decisions.

**How it showed.** After `refunds/00:1=reject`, the advised `refunds/0:1=accept` was still refused.

**Cause.** The command line replaced a saved decision by the text of its key, so the job kept both.

**Fix.** A decision replaces each spelling of its record.

**Cost.** None.

**Test.** `JobOptionsTest.replacesEachSpellingOfASavedDecision`.
