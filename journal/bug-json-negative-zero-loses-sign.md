# The JSON number -0 lost its sign

Found by the independent test of files and types.

**How it showed.** `-0` became `0.0` for a `double`, and `"0"` for a `String`.

**Cause.** The token was stored as the integer 0.

**Fix.** It is stored as a literal, in records, lists and maps.

**Cost.** None.

**Test.** `DerivedFormatTest.keepsSignOfNegativeZero`.
