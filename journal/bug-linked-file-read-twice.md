# A file that a link made reachable twice was counted twice

Found by the independent test of files and types.

**How it showed.** A directory with a file and the link `latest.csv` gave each row twice.

**Cause.** Only directories were checked for being reached twice.

**Fix.** A new job refuses two entries with one real path. Saved jobs resume as before. `FileMemoryTest` made its many files as links, and now copies them; its assertions are unchanged.

**Rejected.** Comparing inodes, which also refuses hard links. Those are equal files that share their storage, as after deduplication, and copies are input like any other.

**Cost.** One path resolution for each file at the first start.

**Test.** `FileMisreadTest.refusesFileThatIsReachedTwice`.
