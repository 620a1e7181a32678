# A key without a matching `equals` lost the order of its records

**Found by** an independent test of operators.

**How it showed.** `operators/array-key-loses-emission-order`: with a `byte[]` key, deduplication kept an arbitrary record of one offset.

**Cause.** The combiner before sorting, deduplication, joins and top lists grouped by `hashCode` and `equals`. One encoded key formed several groups, which left in the order of their slots.

**Fix.** These combiners group by the encoding alone, unless the codec is `Codecs.LONG` or `Codecs.STRING`. Emitting groups in creation order would not do: two groups of one key can interleave.

**Cost.** One more encoding of such a key for each record; not measured. Windows and aggregates do not depend on order, and are unchanged.

**Test.** `OrderPropertyTest.keepsTheOrderOfOneOffsetForKeysThatOnlyEncodeEqually`.
