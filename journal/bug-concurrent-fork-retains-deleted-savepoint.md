# A job that started during the deletion of its savepoint kept it forever

**Found by** the independent test of [the search for unknown jobs](bug-old-fork-has-no-share-marker.md), which caused it.

**How it showed.** The savepoint's objects stayed after the new job had replaced all of them.

**Cause.** The deletion marked the job as `unknown`, and no record has that name.

**Fix.** The records are read after the listing, and a marker gets the name of the record with its id.

**Cost.** None.

**Test.** `SavepointShareTest.keepsSavepointOfForkThatRestoredMetadataLacks` checks the name.
