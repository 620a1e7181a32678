# `weir status` failed against a cluster of 4bcc293

**Found by** the independent test of upgrades and tools.

**How it showed.** It threw a `NullPointerException`.

**Cause.** Lists that the response lacked were null.

**Fix.** Absent lists and maps of all responses are empty.

**Cost.** None.

**Test.** `EarlierResponseTest`.
