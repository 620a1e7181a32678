# A mapper caught the null check, and a tombstone became invalid

Found by the independent test of the fixes to formats. [The check for null](bug-null-from-mapper-ends-file.md) caused it, and no release has it.

**How it showed.** One mapper returned null for a tombstone. The next handled null, and turned exceptions into invalid records. The tombstone was invalid, with exit code 0.

**Cause.** `Message.getValue` threw for that null inside the job's mapper, which could catch it.

**Fix.** Null is checked only where the engine would interpret it: as a format's final result, and as the row of a table, whether its key is in the message or in a field.

**Cost.** A job's own mapper that puts an earlier mapper's null into a `TableChange` deletes the row, as in 6e56040.

**Test.** `NullRecordTest`. Its case of such a mapper was replaced by cases for the engine's two table formats.
