# A source that an upgrade added with a wrong location could be neither removed nor corrected

**Found by** the independent test of the core.

**How it showed.** The job halted at the source's first record, which was invalid. The previous version was refused with "no longer has the source", and the right location because the saved positions belonged to other input.

**Cause.** The halt saves a checkpoint, to publish all that precedes the record. Its start positions were protected like those of a source that had delivered records.

**Fix.** A source that has read nothing, other than the first, may be removed. If it refuses its saved positions and its location differs from the previous version's, it is discovered anew. At an unchanged location the refusal stands, because unread records may be lost.

**Cost.** The removal of a quiet source that has never delivered a record is no longer refused. A source that has delivered one, and a function that the new version has added, must still stay.

**Tests.** `JobVersionTest.resumesPreviousVersionAfterAHaltAtTheFirstRecordOfAnAddedSource` and `acceptsAnotherLocationOfASourceUntilItHasDeliveredARecord`.
