# A shift of a deferrable key left one row of five

**Found by** an independent test of reports.

**How it showed.** `reports/debezium-key-shift-loses-rows`: `UPDATE SET id = id + 1` gives `d 1, c 2, d 2, c 3, ...`, in which `d 2` belongs to the old row 2.

**Cause.** A delete removed whichever row its key had.

**Fix.** The job halts if a transaction inserts a key over another row, and then deletes it. Debezium repeats events after a restart, so the insert must be no repeat:
its `source.lsn` is above that of the key's last change, or the delete has the replaced row. Each stored row has that position (`RowOrigin`), and `TableSchema` checks it for tables and change streams alike.

**Rejected.** Halting at any insert over a row: see the repeats. Ignoring the delete: its tombstone lets compaction remove the row, so a reread would delete it later.
The first fix halted if the deleted row differed from the inserted one. An independent retest halted it with a repeated insert, because Debezium fills `before` with defaults.
The second compared checksums in a state of its own. It missed reference tables (`files/debezium-table-key-shift`), rows that are equal in all read columns, and a transaction that moves the new row on.
A transaction id cannot replace the position, because ids do not ascend with commits.

**Cost.** Version 4 of a table's rows. Each key with a position has about 6 more bytes, and a change stream encodes each row once more. Each event's `source` is parsed.
The job halts needlessly if a truncation was hidden, or a row of an ad hoc snapshot is ahead of the stream, and one transaction then inserts and deletes that key.

**Rows without a position** come from an earlier release or an incremental snapshot. The third version took every insert over one for new, and an independent test of that fix halted it with Debezium's repeat after an upgrade (`replay-after-upgrade-halts-table`).
It also halted it after compaction had removed a delete (`compacted-delete-halts-table`), so the reader now tells each record of the last gap.
Over a row without a position, or one before a gap, only a key update counts as new, by its header `__debezium.oldkey`. A plain insert of a second row, with equal values or over a change stream's entry of an earlier release, has the bytes of a repeat, and stays undetected (`files/debezium-second-row-without-position`).

**Test.** `KeyShiftTest`, `ChangeStreamTest.haltsOnlyIfTransactionDeletesOldRowAfterInsertingNewOne`, `DebeziumFormatsTest.keepsLogPositionOfEachChange`.
