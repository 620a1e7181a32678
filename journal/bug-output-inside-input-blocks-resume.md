# A job with its output below its input could not be resumed

Found by the independent test of files and types.

**How it showed.** The resume was refused because `commit.json` "was added" to the input.

**Cause.** The listing included the job's own output.

**Fix.** A resume skips a directory output in which the job has no input file. The verifier skips directory outputs too.

**Rejected.** Refusing the layout at the first start: jobs that already have it can continue correctly.

**Cost.** None.

**Test.** `FileMisreadTest.resumesWithOutputBelowInput` and `FileInputTest.skipsOutputBelowInput`.
