# A JSON table record with a null field deleted its row

Found in a review of the fix for [CSV records](bug-csv-row-with-empty-cell-deletes.md).

**How it showed.** `{"meter":1,"tariff":null}` deleted the contract of meter 1. The manual says that only a record with nothing but its key does, and that an invalid record leaves the row.

**Cause.** A null field counted as absent.

**Fix.** It counts as a field, so the record is invalid. `FileTableTest.deletesOnlyForRecordThatHasNothingButItsKey` expected the deletion, and now deletes with the key alone.

**Cost.** A file that deletes rows with null fields must omit them.

**Test.** `FileTableTest.rejectsRecordWithNullField`.
