# The first upgrade of an older running job read collected state roots

**Found by** the independent test of upgrades.

**Symptom.** `weir upgrade` was refused with "The snapshot store has no object".

**Cause.** The manifest had no expiries, so the trial read them from roots that the running job was deleting.

**Fix.** A trial reads no root. The preparation at the savepoint reads them, and after a refusal there the old version continues.

**Cost.** For an older manifest, a refusal that depends on the roots costs one restart.

**Tests.** `JobPreparerTest.readsNoStateRootInATrial`.
