# Exchanged fields of a parameter passed as unchanged

**Found by** an independent test of defaults.

**How it showed.** A tariff charged 10 instead of 30 (`defaults/exchanged-parameter-fields-unnoticed`).

**Cause.** The fingerprint of an unknown class sorted the words of its `toString`, because that may print a set.

**Fix.** A second fingerprint keeps the text exactly. If the fields have a set or map, it has the sorted words and the field of each shown value instead. The first attempt replaced the set's own `toString` in the text, and halted a class that joins the elements (`set-parameter-halts-job`, from an independent test of the fix). The old one remains for earlier manifests.

An independent test of the operator's tools then halted a class with a set and a list of rules that is mapped from it (`unchanged-set-parameter-halts-job`), because only a plain copy of a set counted as unordered. Now any list does whose elements each have a word of a set.
The changed algorithm has a new key, since an independent test of the fix found an unchanged job refused (`earlier-parameter-fingerprint-halts-job`).
Comparing this fingerprint only after a change of the jar would have ended all false halts, but the first case has one jar and two environments.

**Cost.** A class that prints a set which is in none of its fields halts the job if the order differs between processes.

**Test.** `ParameterFingerprintTest`.
