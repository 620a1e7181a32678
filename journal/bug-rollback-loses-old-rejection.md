# A relocation and rollback lost a rejection that 6e56040 had saved

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** The stray record was published. No release had it.

**Cause.** An [earlier location's decisions](bug-rollback-refuses-own-rejection.md) came from its manifest, and an old manifest has none.

**Fix.** They then come from the job's previous configuration.

**Cost.** None.

**Test.** `JobPreparerTest.keepsDecisionsOfOldCheckpointWithReplacedSource`.
