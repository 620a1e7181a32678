# The rollback of a relocated source was refused, or lost a rejection

**Found by** the independent test of the fixes for unread sources. No release had it.

**How it showed.** The return to the topic whose record had been rejected exited with 3. The advised `accept` published the stray record.

**Cause.** The [check of retained rejections](bug-relocated-source-keeps-rejection.md) took an earlier location for a new one.

**Fix.** A restore point keeps the decisions of each earlier location. A retained decision must equal the one that the location had; otherwise the refusal names the flag to add.

**Cost.** `replacedSources` in manifest 5 has one more field.

**Test.** `JobVersionTest.returnsToAnEarlierLocationOnlyWithItsRejections`.
