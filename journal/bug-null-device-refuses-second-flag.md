# An upgrade cannot give a second flag the value /dev/null

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** It exited with 2. No release had it.

**Cause.** The [rule for pipes](bug-resume-rereads-stdin-parameter.md) covers every device, and refuses a path that a kept flag has.

**Fix.** `/dev/null` counts as a file, because each read gives the same content.

**Cost.** None was measured.

**Test.** `SubmittedFilesTest.acceptsNullDeviceForSeveralFlags`.
