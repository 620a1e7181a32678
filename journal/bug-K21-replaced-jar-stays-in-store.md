# Replaced jars and definitions stay in the snapshot store

**Found by** the developers.

**How it showed.** After three submissions of one job with different jars, three definitions remain.

**Cause.** They are named by their content and shared between jobs, and the collector works below one job's prefix.

**Open.** No fix was implemented. A jar is uploaded before a record references it, so a deletion of unreferenced ones would race with a submission.

**Test.** The known issue `files/replaced-jar-stays-in-store`.
