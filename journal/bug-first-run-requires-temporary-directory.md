# A first `weir run` waits for `.temporary`

**Found by** the independent test of [an earlier fix](bug-restored-store-lacks-temporary-directory.md).

**How it showed.** After a restore with `cp -a OLD/* NEW/`, the status called the complete store absent. 6e56040 has it too.

**Cause.** A store that `weir run` has just created takes that directory as the sign that it is mounted.

**Fix.** A first run creates `jobs/`, and takes that as the sign, as later runs do.

**Test.** `RunStoresTest`.
