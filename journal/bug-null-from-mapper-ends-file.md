# A mapper's null ended its input file

Found by the independent test of the fixes to formats. 6e56040 has it too.

**How it showed.** A mapper returned null for an empty cell. The job published 1 of 1,000 rows, with exit code 0.

**Cause.** `TextFile.readRecord` returns null at the end of a file, and also passed on a format's null. A parameter table ended likewise, and a null from `Message.getValue` became a deletion in a reference table.

**Fix.** The check that Kafka input had now applies to files, and [to the rows of tables](bug-caught-null-check-drops-tombstone.md). The job halts at the record.

**Cost.** A file that 6e56040 has saved as finished stays finished.

**Test.** `NullRecordTest`.
