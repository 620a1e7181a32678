# A shift of a deferrable key left one row of five

**Found by** an independent test of reports.

**How it showed.** `reports/debezium-key-shift-loses-rows`: `UPDATE SET id = id + 1` gives `d 1, c 2, d 2, c 3, ...`, in which `d 2` belongs to the old row 2.

**Cause.** A delete removed whichever row its key had.

**Fix.** Each key's entry has its row's checksum, and `ReplacedKeys` saves an insert over another row. The job halts if the key's next change, in the same transaction, deletes exactly the replaced row.

**Rejected.** Halting at any insert over a row: Debezium repeats events after a restart. Ignoring the delete: its tombstone lets compaction remove the row, so a reread would delete it later.
The first fix had no checksums, and halted if the deleted row differed from the inserted one. An independent retest halted it with a repeated insert, because Debezium fills `before` with defaults.

**Cost.** Each row is encoded once more, and each key's entry has 9 more bytes. An insert carries its transaction id, and a delete its old row, to the first function.

**Not fixed.** Reference tables lack the check (`files/debezium-table-key-shift`). So do keys that have not changed since an earlier release, and rows that are equal in all read columns.

**Test.** `ChangeStreamTest.haltsOnlyIfTransactionDeletesOldRowAfterInsertingNewOne`, `DebeziumFormatsTest.keepsImageOfInsertAndOfDeleteWithWholeRow`.
