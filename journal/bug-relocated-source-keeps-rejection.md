# A saved rejection applied to a record at the source's new location

**Found by** reading the code, in the independent test of the operator's tools. No release had it.

**How it showed.** A job with `--on-clock-jump refunds/0:1=reject` halted before it had saved any progress of that source. After a resume with another topic, it rejected that topic's valid record at offset 1, and halted there because it consumed no invalid records.

**Cause.** A decision names a source, a partition and an offset, and is retained. Since [an unread source may change](bug-added-source-cannot-be-corrected.md), these can name another record.

**Fix.** The relocation is refused until the decision is overridden with `accept`, or the source has another name. Weir cannot know whether the new location is a copy of the old one.

**Cost.** One more flag in such a resume. A source that is removed, and added again after a checkpoint, is not checked, because its earlier location is no longer stored.

**Test.** `JobVersionTest.refusesToRetainTheRejectionOfARecordAtAnotherLocation`.
