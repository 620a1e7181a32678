# A row format's null deleted a table's row

**Found by** the independent test of the fixes to formats.

**How it showed.** A row format returned null for a negative price, and the mapper of the manual put that into a `TableChange`. The row was deleted, with exit code 0. 6e56040 has it too.

**Cause.** A null row means a deletion, and [only the engine's own table formats](bug-caught-null-check-drops-tombstone.md) checked for it.

**Fix.** The job halts if a mapper has received null as the value of a message that has one, and returns a deletion. The check follows the mapper's call, so the mapper cannot catch it. Other nulls still pass between mappers.

**An attempt that failed.** An exception in `Message.getValue` was caught by a mapper.

**Cost.** A job that deletes rows this way on purpose must change its mapper; the changelog has the step.

**Test.** `NullRecordTest.failsAtNullTableRow`. The finder's script passed on real processes.
