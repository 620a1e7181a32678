# An upgrade that removed an output column was accepted and then halted

Found by the independent test of the outputs.

**How it showed.** The first publication of the new version failed with SQLSTATE 23502.

**Cause.** Weir creates every column `NOT NULL`, and the check looked only for missing columns.

**Fix.** A submission, resumption or upgrade is refused, with the `ALTER TABLE` statement, if the table requires a column that the stream does not write. A default, an identity, a domain's default or a `BEFORE INSERT` row trigger counts as supplying it.

**Cost.** None at run time. With such a trigger, the server decides at the first publication, because Weir cannot know what the trigger sets.

**Test.** `PostgresTableChangeTest`: `refusesRequiredColumnThatStreamDoesNotWrite` and `acceptsColumnThatServerFills`.
