# An Avro decimal could not be read as a double

Found by the independent test of suspected losses.

**How it showed.** Each record was invalid, although the manual says that any number can be read as a `double`.

**Cause.** `getDouble` had no case for decimals.

**Fix.** It rounds the decimal to the nearest `double`, and rejects one beyond its range.

**Cost.** None.

**Test.** `AvroRecordDecoderTest.readsDecimalAsDouble`.
