# A running file job of 6e56040 halted at the upgrade if its input had a new entry

**Found by** the independent test of [the search for old first records](bug-old-checkpoint-hides-stray-first-record.md), of which it was a regression.

**How it showed.** `README.txt` was added to the input of a job with clock limits. After the cluster's upgrade, the job halted at a late record and named a correct first record.

**Cause.** The search discovered the directory anew, which refused the entry, and then [assumed a single record](bug-old-range-rejects-valid-readings.md) in each file that was ahead. An added data file shifted the partition numbers instead.

**Fix.** That assumption is removed, and `FileSource.findStartPositions` opens the saved files by name. After a failed search, only an outage of the source delays the job; a refusal by its probe does not halt it.

**Cost.** None. The search no longer computes the checksums of all files.

**Test.** `FileSourceTest.findsStartPositionsOfSavedFilesDespiteAddedEntry`, `JobPreparerTest.failedSearchDoesNotHaltRunningJobWhoseSourceRefusesDiscovery` and the script `kafka/old-file-job-halts-at-added-entry`.
