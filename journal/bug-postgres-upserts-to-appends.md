# An upgrade from upserts to appends halted on the stream's former primary key

Found by the independent test of suspected losses.

**How it showed.** The upgrade was accepted, and the job halted with SQLSTATE 23505 at the first key that recurred.

**Cause.** The key was checked only for upsert streams, and the sink could not tell its own former key from a user's constraint.

**Fix.** `Sink.checkSavedStreams` gets each stream's saved upsert key from the manifest. The upgrade is refused while the table still has it.

**Rejected.** Refusing any primary key on an append table: users may add one.

**Cost.** None.

**Test.** `PostgresTableChangeTest.refusesAppendsOnlyIntoKeyOfFormerUpserts`.
