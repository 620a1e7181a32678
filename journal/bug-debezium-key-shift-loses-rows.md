# A shift of a deferrable key left one row of five

**Found by** an independent test of reports.

**How it showed.** `reports/debezium-key-shift-loses-rows`: `UPDATE SET id = id + 1` gives `d 1, c 2, d 2, c 3, ...`, in which `d 2` belongs to the old row 2.

**Cause.** A delete removed whichever row its key had.

**Fix.** `ReplacedKeys` saves an insert over an existing row. The job halts if the key's next change, in the same transaction, deletes a whole row that differs from it.

**Rejected.** Halting at any insert over a row: Debezium repeats events after a restart. Ignoring the delete: its tombstone lets compaction remove the row, so a reread would delete it later.
A fingerprint of every row: the rare insert suffices, and saved state stays as it is.

**Cost.** An insert carries its transaction id, and a delete its old row, to the first function. A repeated insert leaves an entry in a new state until its key's next delete with a whole row.

**Not fixed.** Reference tables lack the check (`files/debezium-table-key-shift`), and so does a row whose read columns are all zeros or null.

**Test.** `ChangeStreamTest.haltsOnlyIfTransactionDeletesOldRowAfterInsertingNewOne`, `DebeziumFormatsTest.keepsImageOfInsertAndOfDeleteWithWholeRow`.
