# Exchanged fields of a parameter passed as unchanged

**Found by** an independent test of defaults.

**How it showed.** A tariff charged 10 instead of 30 (`defaults/exchanged-parameter-fields-unnoticed`).

**Cause.** The fingerprint of an unknown class sorted the words of its `toString`, because that may print a set.

**Fix.** A second fingerprint keeps the text exactly, and replaces only the sets and maps that it finds in the fields. The old one remains for earlier manifests.

**Cost.** A class that prints a set in a format of its own halts the job if the order differs between processes.

**Test.** `ParameterFingerprintTest`.
