# A record parameter's fingerprint took quadratic time

**Found by** the independent test of the fixes to formats.

**How it showed.** With a set of 100,000 entries, `weir run` took 37 s. No release has it.

**Cause.** Each word of a component was searched in the record's whole text.

**Fix.** The words of that text are collected in a `HashSet`. `Set.copyOf` was still quadratic for consecutive codes, as a further test found.

**Cost.** None.

**Test.** `omitsHiddenComponentWhoseValueIsPartOfAnotherWord` shows the look-up by word. No test measures the time.
