# A CSV header after a footer swapped the columns below it

**Found by** the review of replaced tests.

**How it showed.** `End of reportrole,user` below `user,role` was a valid record, and the next export's users became roles (`files/header-in-valid-record-swaps-columns`). Its test had been deleted, and the trigger called an assumption.

**Cause.** A header that follows a single cell adds no cell to its line, so the rule for extra cells does not see it.

**Fix.** A line halts the job if it names each field but for further text before the first name. `--on-appended-header reject` declares such lines data. A first cell that is wholly quoted is data, because an appended name would be outside its quotes.

**What cannot be known.** If the job has one field and the second export renames the other columns, as in `(2 rows)user,comment` below `note,user`, the line has nothing that the record `superuser,comment` lacks (`files/renamed-header-after-footer-swaps-columns`).

**Cost.** `monkey,value` below `key,value` halts until the flag is set.

**Test.** That script is a regular test again. `CsvAppendedHeaderTest` no longer skips these joins. Two tests of `FileMisreadTest` expected such lines to be read, and now expect that with the flag, and a halt without it.
