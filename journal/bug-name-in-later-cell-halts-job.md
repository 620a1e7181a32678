# One field name in any cell after a malformed cell halts the job

**Found by** the independent test of the fix named below.

**Promise.** F4: a malformed line is one invalid record. The halt is permanent.

**Trigger.** A job of two fields, `id` and `cents`, reads `2,20,"Smith, Bob" Jr,Boise,ID` below `id,cents,customer,city,state`.

**Cause.** `CsvFile.hasNameAfterClosingQuote` (CsvFile.java:241, 75cf3aaf) searches all cells after the last quote. The comma within the quotes gives `splitWithoutQuotes` a sixth cell, so `mayRecur` accepts one name. The journal names this form as a cost; no known issue has it.

**6e56040** publishes two rows and one invalid record.

**Open. Untried:** Count the separators outside quotes. If the line then has the header's cell count, one name is data, as in a well-formed line. `1,2,"Doe"amount,id,comment` has 5 cells instead of 3, and still halts.

**Test.** The expected failure `files/name-in-later-cell-halts-job`.
