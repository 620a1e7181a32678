# A read answered 0 for a key that was not migrated yet

**Found by** an independent test of commands.

**How it showed.** Until its next record (`control/read-misses-unmigrated-key`).

**Cause.** A read ran only the migrations that its own factory declared.

**Fix.** If the function has migrations, each instance of a read creates it first, and shares its states (`MigratingRegistry`).

**Cost.** One more instance of such a function for each concurrent read.

**Test.** `ContinuedStateTest.readSeesKeyThatFunctionHasNotMigrated`.
