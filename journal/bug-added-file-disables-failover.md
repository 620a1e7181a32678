# A file that was added to the input failed every worker's probe

Found by the independent test of the connectors.

**How it showed.** A worker that was cut off from PostgreSQL kept its tasks, and nothing was published for the whole fault.

**Cause.** The probe of a file source was its discovery, which refuses an added file. No worker passed, so none counted as cut off.

**Fix.** The probe checks only the saved files.

**Cost.** None.

**Test.** `FileMisreadTest.probesOnlySavedFiles`.
