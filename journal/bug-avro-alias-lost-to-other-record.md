# An Avro alias was ignored if another permitted record had the field's name

Found by the independent test of the fixes to formats. 6e56040 has it too.

**How it showed.** A version of `Refund` renamed `cents` to `amount`, with an alias. `Charge` had an `amount` too, and each such refund was invalid.

**Cause.** Each writer's field was bound to one of the names of all permitted records, before the record was selected.

**Fix.** The fields of the record that the name or the schema id selects are resolved separately. A field that both records match counts as present for each, and as a conflict for neither.

**Cost.** Speed was not measured. With `record-selection=fields`, no record is known beforehand, so a name still precedes another record's alias unless the id has its `:RECORD`.

**Test.** `AvroSelectionTest.bindsAliasWhoseFieldNameIsInOtherRecord`.
