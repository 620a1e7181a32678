# A table took the Schema Registry's prefix as part of its key

Found by the independent test of Kafka input and tables.

**How it showed.** With `key-format=confluent-avro`, the lookup of `night` found no row, and nothing reported it.

**Cause.** The format of `createTableSource` always read the key as text. The prefix of a small schema id is valid UTF-8.

**Fix.** That format follows an explicit `key-format`: it decodes an Avro string or integer, and refuses a format that cannot hold its key.
`getKeyText` rejects a key with the prefix in every mapper, and names the prefix.

**Cost.** A table that was loaded with such keys must be renamed.

**Test.** `KafkaInputOptionsTest.decodesTableKeyWithItsKeyFormat`.
