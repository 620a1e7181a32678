# A restore that kept the newest marker left a gap

**Found by** the independent test of the check for a restored output.

**How it showed.** Under a running job, the checkpoint directories were removed, and a backup was copied into the output. The job continued, and 2,048 rows were missing.

**Cause.** A commit required only the marker of the previous one, which the copy left in place.

**Fix.** A commit also fails if the previous commit's directory is missing while an earlier marker or checkpoint directory exists. The next session halts the job.

**What cannot be known.** A commit between the removal and the copy sees exactly what a consumer leaves that has removed every directory, and a running job continues after that. So the manual says to replace `_commits-v1` too, or to stop the job.

**Cost.** One more file look-up for each checkpoint. A consumer that removes the newest directory before an earlier one, which the manual forbids, now halts the job before its next recovery would.

**Test.** `DirectorySinkTest.refusesCommitAfterRestoreThatKeepsNewestMarker`. The finder's script passed on real processes.
