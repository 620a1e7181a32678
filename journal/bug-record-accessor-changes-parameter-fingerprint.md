# An unchanged parameter was refused if its record's accessor copied a set

**Found by** the independent test of the [parameter fingerprint](bug-anagram-parameter-unnoticed.md).

**How it showed.** A parameter was a record with a `Set.of`, whose accessor returned a `TreeSet`. Some repetitions of the same `weir run` command exited with 3.

**Cause.** The fingerprint followed a record's components only if its `toString` contained that of each accessor's result. That depended on the JVM's set order, so processes selected different algorithms for one value.

**Fix.** The record's `toString` must contain the component's name and each word of its value, in any order.

**Cost.** None was measured.

**Test.** `ParameterFingerprintTest.ignoresOrderOfSetThatAccessorCopies`.
