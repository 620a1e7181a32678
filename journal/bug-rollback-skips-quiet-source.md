# A rollback skipped the records of a source that had read nothing

**Found by** the independent test of the fixes. No release had it.

**How it showed.** A version removed or relocated an unread Kafka source with `start=latest`, and halted before its first checkpoint. After a resume of the previous version, 3 of 6 rows were never published.

**Cause.** The [fix that lets such a source change](bug-added-source-cannot-be-corrected.md) discarded the last checkpoint's positions whenever the restore point's differed, so the source started anew at the topic's end.

**Fix.** The source is offered the last checkpoint's positions first. If it refuses them after such a version, it gets the restore point's, and only at that version's location. Otherwise the refusal stands, because unread records may be lost.

**Cost.** A second change of the location needed a checkpoint in between, until a [later fix](bug-rollback-loses-unsaved-start-offsets.md).

**Tests.** `JobVersionTest.restoresThePositionsOfAnUnreadSourceThatAFailedVersionRemoved` and `restoresThePositionsOfAnUnreadSourceThatAFailedVersionRelocated`.
