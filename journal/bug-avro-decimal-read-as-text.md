# An Avro decimal with invalid attributes was read as text

Found by the independent test of suspected losses.

**How it showed.** 125.94 was published as 12, because its bytes spell that in ASCII.

**Cause.** The library drops an invalid logical type, and plain `bytes` were decoded as text and then parsed.

**Fix.** A value whose type claims to be a decimal is invalid unless the library accepts that type. Plain `bytes` are never read as a `BigDecimal`.

**Cost.** `FieldValues` has one more default method, `getDecimalText`.

**Test.** `AvroRecordDecoderTest.readsNoDecimalFromBytesWithoutValidScale`.
