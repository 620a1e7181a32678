# A restore that kept the newest marker left a gap

**Found by** the independent test of the check for a restored output.

**How it showed.** Under a running job, the checkpoint directories were removed, and a backup was copied into the output. The job continued, and 2,048 rows were missing.

**Cause.** A commit required only the marker of the previous one, which the copy left in place.

**Fix.** A commit also requires the previous checkpoint's directory. Without it, the next session halts the job.

**An attempt that failed.** 482c17e9 did so only if an earlier marker or directory existed, to spare a consumer that removes every directory. Its independent test found a gap if a commit fell between the removal and the copy, and halts that depended on the order of a consumer's removals.

**Cost.** One more file look-up for each checkpoint. A consumer that removes the newest directory, which the manual forbids, now halts the job at once, and not at its next recovery.

**Test.** `DirectorySinkTest.refusesCommitAfterRestoreThatKeepsNewestMarker`.
