# A record with 253 or more components failed with an error that named nothing

**Found by** the independent test of job code, as a lead.

**How it showed.** `Codecs.forClass` threw `IllegalArgumentException: bad parameter count 256` for 253 `int` or `String` components, or 127 `long` ones. With 252 and 126 it derives a codec.

**Cause.** The JVM limits a method handle's parameter slots, and the reader needs two more than the constructor.

**Fix.** The record is refused with its name, the limit, and the advice to nest some components.

**Cost.** None. Java allows 254 slots, so two record sizes remain unsupported.

**Test.** `WideRecordTest`.
