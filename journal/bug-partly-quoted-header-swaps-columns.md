# A renamed header with one quoted name is missed after a quoted cell

**Found by** the independent test of the fix named below.

**Promise.** C1, and docs/files.md: one name halts the job if it "is in text appended to a quoted cell". Wrong rows, exit code 0.

**Trigger.** Below `id,cents,note`, the line `1,2,"Doe, Jo"amount,id,"name, first"`. The row `600,7,x` is then published as id 600.

**Cause.** `CsvFile.hasNameAfterClosingQuote` (CsvFile.java:243, 75cf3aaf) starts after the line's last quote, which here belongs to the appended header.

**6e56040** has it too; 75cf3aaf is incomplete.

**Open. Untried:** Split at the separators outside quotes, and apply `mayRecur` to those cells. That also fixes name-in-later-cell-halts-job.

**Test.** The expected failure `files/partly-quoted-header-swaps-columns`.
