# A stream could change from appends to upserts while its output was unpublished

**Found by** an independent tester who followed up a lead.

**Symptom.** A saved checkpoint of 50 appended rows was published as 1 row.

**Cause.** The check compared only the names and types of the columns.

**Fix.** The manifest has the kind and the key columns of each stream, and `StreamUpgrade` refuses a change while output is unpublished. For an older manifest, the preparation builds the previous definition to learn them; if that code cannot be loaded, it logs a warning and compares only the columns.

**Cost.** Manifest version 5.

**Tests.** `JobVersionTest.refusesAnotherKindOfStreamWhileOutputIsUnpublished` and `JobPreparerTest.takesTheSavedStreamKeysFromThePreviousCode`.
