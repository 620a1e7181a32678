# A valid Avro value with many null fields was rejected

Found by the independent test of the connectors.

**How it showed.** An array of 30,000 records with 21 null fields each was invalid, with "too many items for its size".

**Cause.** The budget that bounds items of no bytes was charged for every item, and twice for a union.

**Fix.** Only an item that takes no bytes is charged.

**Cost.** A position query for each skipped item.

**Test.** `AvroRecordDecoderTest.readsLargeArrayOfNullFields`.
