# Another input file with equal size and times passed for the one that was read

Found by the independent test of the connectors.

**How it showed.** A job that had read `north/orders.csv` was resumed on `south/orders.csv`, written in the same clock tick, and finished.

**Cause.** The checksum was skipped if the size and both times were equal, which identify a version of a file but not the file.

**Fix.** The inode is compared too. It only decides whether the checksum is computed, so copies still resume.

**Rejected.** Including the device, whose number differs between machines that mount one file system.

**Cost.** File positions have version 3. A job with older positions reads its files once more in each process.

**Test.** `FileMisreadTest.refusesOtherFileWithEqualSizeAndTimes`.
