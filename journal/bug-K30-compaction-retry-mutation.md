# The mutation `collect-compaction-retry` was made easier to detect

**Found by** a review of the history. This check is by a developer who wrote none of the changes.

**Symptom.** The mutation survived, and f349781 added a change to it by which every compaction skips the name of its first try.

**Cause.** The bug needs a failed upload of a compaction, and then a listing before its table is referenced. Since 9cfc60e, listings are rare.

**Verdict.** The injected bug is unchanged, and seed 0 detects it for the right reason: a referenced `-try2` table is deleted.
Without the added change, seven minutes of seeds on two cores reported no failure. So the simulator's checks detect the bug, but its random faults rarely reach it, and the original patch was not restored.

**Test.** `ObjectNamingTest` directly asserts the condition that the mutation removes.
