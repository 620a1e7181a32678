# A resume reads its own standard input through a symbolic link

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** The command's standard input, a regular file, became the job's table, and rows were computed from it.

**Cause.** The [rule for pipes](bug-resume-rereads-stdin-parameter.md) recognizes a descriptor only by the flag's own path.

**Fix.** `SubmittedFiles` follows links one at a time, also those of directories, and looks for a descriptor at each step.

**Cost.** None was measured.

**Test.** `SubmittedFilesTest.keepsContentOfDescriptorUnderAnotherPath`.
