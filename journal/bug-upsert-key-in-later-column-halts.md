# A long key with the key columns `day, id` halted

**Found by** an independent test of the declared rules.

**How it showed.** A function keyed by `id` wrote upserts with two long key columns, and the job halted at its first row.

**Cause.** The check paired the key with a column by name and type alone, so that all tasks would compare the same one. A long key has no name.

**Fix.** Each task keeps the columns that have held the key in all its rows, and reports them with its acknowledgement. The leader saves the checkpoint only if one column remains for all tasks.

**Rejected.** Accepting any column in each task lets the keys 1 and 2 both write the row `1, 2`. A shuffle for every ambiguous stream would also slow the meter job.

**Cost.** One entry for each checked stream in an acknowledgement. A row is compared with further columns only while they too hold the key.

**Test.** `UpsertKeyTest.acceptsFunctionKeyInLaterColumnOfItsType` and `haltsIfTasksHaveTheirKeysInDifferentColumns`.
