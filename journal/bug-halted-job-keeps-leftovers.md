# The leftovers of a job's last failed attempts were never collected

**Found by** the independent test of recovery. A function emitted 100 MB for one record and halted the job. 59 MB of spilled output stayed in the
snapshot store.

**Cause.** The collector takes only names up to the published checkpoint, and a failed attempt names its objects for later ones.

**Fix.** When an attempt ends, each worker deletes the objects that it has written since its last acknowledgement. No manifest can reference them.

**Considered.** The leader could delete the names of ended epochs. But a copy of the job's record uses the same epochs and numbers, so the copy that
halts would delete the checkpoints of the one that continues.

**Not covered.** The deletion is tried once. What a killed worker leaves, what was acknowledged but not saved, and uploads in flight still wait for
the job's next publication.

**Cost.** One deletion request for each worker that had such objects.

**Test.** `SavedStateTest.deletesTheObjectsOfAnAttemptThatEndsBeforeItsAcknowledgement`.
