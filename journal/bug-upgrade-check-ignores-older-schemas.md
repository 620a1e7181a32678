# An upgrade was accepted with a codec that the tasks refused

**Found by** the independent test of upgrades.

**Symptom.** The third version of a codec was accepted, the job halted, and the second version was refused too.

**Cause.** The preparation compared a codec with the latest schema, and tasks with all that the state has had.

**Fix.** The manifest has the earlier schemas, and `StateDeclarations` checks each. For an older manifest, `LegacyShapes` reads them from the state roots. It also makes the other checks of the tasks: a negative retention, and two state names with one hash.
The [previous version can resume](bug-upgrade-check-ignores-csv-header.md) after any failure that remains.

**Cost.** Manifest version 5. The first preparation of an older job reads one root for each task of each function.

**Tests.** `JobVersionTest.refusesCodecThatCannotReadAnEarlierSchema` and `refusesDeclarationsThatTasksWouldRefuse`.
