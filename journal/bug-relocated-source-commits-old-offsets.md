# The consumer group of a relocated source could get the offsets of the previous topic

**Found by** reading the code, in the independent test of the operator's tools. No release had it.

**How it showed.** Only in a unit test. A version that relocates an unread source publishes the previous version's last checkpoint, if that is still unpublished. Its offsets then went to the new topic's `group`, where they could be ahead of the output until the next checkpoint.

**Cause.** `OffsetReporter` matched offsets and sources by name. Since [such a source may change](bug-added-source-cannot-be-corrected.md), a name can stand for two locations.

**Fix.** The checkpoint of an earlier attempt reports no offsets for a source that has read nothing and is not the first.

**Cost.** After a recovery, such a source's start offsets are reported one checkpoint later.

**Test.** `OffsetReporterTest.omitsTheOffsetsOfAnUnreadSourceInTheCheckpointOfAnEarlierAttempt`.
