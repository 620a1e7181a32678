# A table of a bounded job was never read again

**Found by** the independent test of Kafka input.

**How it showed.** A live job started from a `--bounded` job's savepoint, and used an old row for ever.

**Cause.** A bounded table's partitions are saved as finished, and a task never read a finished partition.

**Fix.** A source task clears that flag for a table whose source is not bounded. That also covers an upgrade that removes `--bounded`, and a job that is already in this state.

**Cost.** None.

**Test.** `TableLifecycleTest.continuesTableThatIsNoLongerBounded`.
