# A quoted blank CSV string became null

Found by the independent test of files and types.

**How it showed.** The cell `" "` was absent, although the same string in JSON Lines was kept.

**Cause.** The decoder tested every cell with `isBlank`.

**Fix.** Such a cell is a string for a `String` component, and stays absent for every other type, so the meter job's rows do not change. The manual says that unquoted cells are trimmed.

**Rejected.** Making the cell present for all types: a padded, quoted empty cell of a nullable number would have become invalid.

**Cost.** `FieldValues` has one more default method, `hasString`.

**Test.** `FileMisreadTest.keepsQuotedWhiteSpaceOfStringsOnly`.
