# A second job kept a starved worker

**Found by** a tester of [the rule for starved workers](slow-workers.md#rules). No release had that rule.

**Symptom.** With two jobs, the first excluded a starved worker after 2 to 3 s, and the second only after 9 to 12 s, by its probes.

**Cause.** The rule skipped impaired workers. All jobs share that mark, and the first had just set it.

**Fix.** Each job skips only the workers that it has excluded itself.

**Test.** `SlowWorkerTest.excludesWorkerThatHardlyRunsFromEachJob`.
