# A byte order mark in `--kafka-config` turned TLS off

**Found by** an independent test of clients and connectors.

**How it showed.** With the mark before `security.protocol=SSL`, rows went to a plaintext listener without a warning.

**Cause.** The mark became part of the first name, and Kafka ignores unknown names. The Iceberg catalog's file and `weir verify` read theirs in the same way, and bytes of another encoding altered passwords.

**Fix.** All three use `PropertiesFile`, which skips the mark, and refuses a name or value that is not UTF-8.

**Cost.** None.

**Test.** `PropertiesFileTest`.
