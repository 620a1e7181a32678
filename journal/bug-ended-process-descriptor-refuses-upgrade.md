# An upgrade is refused after a flag named the descriptor of a process that has ended

**Found by** the independent test of the fix for linked streams.

**How it showed.** After `--table /proc/PID/fd/3`, an upgrade of another flag exited with 2. No release had it.

**Cause.** [Following links](bug-resume-rereads-linked-stdin.md) failed at the absent directory, so the path counted as a file.

**Fix.** The path of an absent directory is compared as written.

**Cost.** None was measured.

**Test.** `SubmittedFilesTest.keepsContentOfDescriptorUnderAnotherPath`.
