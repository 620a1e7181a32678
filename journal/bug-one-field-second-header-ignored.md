# A job with one field read the wrong column below a second CSV header

**Found by** the independent test of the fixes for files.

**Symptom.** Exports with the headers `text,source` and `origin,text` gave `hello`, `origin` and `mail` for `hello` and `world`.

**Cause.** [The rule that one name alone is data](bug-csv-one-field-row-becomes-header.md) also covered a header of two columns that renames one.

**Fix.** In a file of two columns, the only field's name in the other column is ambiguous, and halts the job if the line is a valid record. In a wider file, a header would have to rename every other column, so the line stays data.

**Cost.** A file `kind,text` whose `kind` is `text` halts such a job.

**Tests.** `FileMisreadTest.haltsAtOnlyFieldsNameInTheOtherOfTwoColumns`.
