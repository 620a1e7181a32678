# An upgrade that removed or renamed an output column could not be undone

Found by the independent test of upgrades.

**How it showed.** The upgraded job halted with SQLSTATE 23502, and its staged rows kept the previous version from resuming.

**Cause.** See [the same fault](bug-postgres-upgrade-removes-column.md), which another test found.

**Fix.** The upgrade is refused before the switch, and the old version continues.

**Cost.** None.

**Test.** `PostgresTableChangeTest.refusesRequiredColumnThatStreamDoesNotWrite`.
