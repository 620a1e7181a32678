# An upgrade cannot give a second flag the value /dev/null

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** It exited with 2. No release had it.

**Cause.** The [rule for pipes](bug-resume-rereads-stdin-parameter.md) covers every device, and refuses a path that a kept flag has.

**Open.** No fix was tried. `/dev/null` should count as a file.

**Test.** `stores/null-device-refuses-second-flag` in `system-tests/known-issues`.
