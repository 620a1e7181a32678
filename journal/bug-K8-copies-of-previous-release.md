# Two copies of a state without checkpoint ids were not told apart

**Found by** the independent test of the leads; it was known as K8. Two copies of a state ran to one checkpoint number under 4bcc293. One was resumed
with the output of the other, which then had 400 rows for 300 records.

**Cause.** `OutputCheck` compared two null checkpoint ids.

**Fix.** If the last commit record has no id, a resume and a new leader compare its offsets with those of the checkpoint's manifest. A continuation
always does. Copies with equal offsets have read the same input, and still pass.

**Cost.** One read of a manifest, until the job has published a checkpoint with an id.

**Test.** `ContinuationTest.comparesOffsetsOfCheckpointsWithoutIds`.
