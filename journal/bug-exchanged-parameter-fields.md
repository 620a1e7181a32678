# Exchanged fields of a parameter passed as unchanged

**Found by** an independent test of defaults.

**How it showed.** A tariff charged 10 instead of 30 (`defaults/exchanged-parameter-fields-unnoticed`).

**Cause.** The fingerprint of an unknown class sorted the words of its `toString`, because that may print a set.

**Fix.** A second fingerprint keeps the text exactly. If the fields have a set or map, it has the sorted words and the field of each shown value instead. The first attempt replaced the set's own `toString` in the text, and halted a class that joins the elements (`set-parameter-halts-job`, from an independent test of the fix). The old one remains for earlier manifests.

**Cost.** A class that prints a set which is in none of its fields halts the job if the order differs between processes.

**Test.** `ParameterFingerprintTest`.
