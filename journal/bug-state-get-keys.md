# `weir state get` could not read some keys, and misread others

Found by the independent test of the operator's tools.

**How it showed.** A key with an `Instant`, an enum constant with a body or a validating constructor was refused. In the POSIX locale, `Zoë` printed `null`. An absent map was `[]`, and a list came in hash order.

**Cause.** The key's class came from a value decoded from zero bytes, and only `LocalDate` had a parser. The launcher set no locale.

**Fix.** A derived codec names its class, and `Instant` is parsed. The launcher [selects UTF-8](bug-posix-locale-corrupts-names.md). An absent map or list is `null`, a list's entries are in index order, and a null map key is printed.

**Cost.** None.

**Test.** `KeyStateReaderTest`.
