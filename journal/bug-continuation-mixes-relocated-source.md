# A job could not continue in another cluster after the relocation of an unread source

**Found by** the independent test of the operator's tools. No release had it.

**How it showed.** A version gave an unread source a topic with more partitions, and halted before its first checkpoint. `--from-savepoint JOB_ID:CHECKPOINT` was then refused with either topic.

**Cause.** The checkpoint's positions were extended by the further partitions of the longest restore point. Since [such a source may change](bug-added-source-cannot-be-corrected.md), those can belong to another location.

**Fix.** In every preparation, positions are extended only by a list that begins with them. If an unread source refuses the checkpoint's positions, a continuation offers it those of each restore point, the latest first. So either location continues where the old job would have.

**Cost.** None.

**Test.** `JobVersionTest.continuesAStoredCheckpointAtEitherLocationOfAnUnreadSource`.
