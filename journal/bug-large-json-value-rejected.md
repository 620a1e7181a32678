# The limit of 1 MiB for a JSON value in Kafka was undocumented

Found by the independent test of the connectors. 6e56040 has the limit too.

**How it showed.** A reading of 1.1 MB went to `rejected`, although the manual stated the limit only for files.

**Cause.** Files and Kafka share the JSON decoder, whose limit bounds the heap of a parsed value. The verifier applied it only to files.

**Fix.** The manual states the limit for Kafka, and the verifier applies it. Such a value stays invalid: no other heap bound was tried.

**Cost.** None.

**Test.** `FileInputTest.invalidatesJsonValueAboveRecordLimit`.
