# A job with a state named `table:...` could not be resumed

**Found by** the independent test of upgrades.

**Symptom.** The resume was refused with "The table guests cannot continue", although the job had no table.

**Cause.** Every state with the prefix was taken for the rows of a table.

**Fix.** A table's state is recognized by its codec schema too. Refusing the prefix would have stranded saved jobs.

**Cost.** None.

**Tests.** `JobVersionTest.resumesStateWhoseNameHasThePrefixOfTables`.
