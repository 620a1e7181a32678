# A restored marker with content blocked a directory output

**Found by** a review of the code.

**Symptom.** An incremental backup can hold a checkpoint both inside its marker and in the output. With that layout, no session could be opened: `Cannot write to output`.

**Cause.** An earlier marker was deleted only if it was empty, and the content of the last one was renamed onto the existing checkpoint directory.

**Fix.** Earlier markers are deleted with their content, since a later commit proves its exposure. The content of the last marker is discarded if the exposed directory has the same `commit.json`.

**Cost.** One more file lookup for each session.

**Tests.** `DirectorySinkTest.continuesAfterRestoreOfMarkerWithExposedContent`.
