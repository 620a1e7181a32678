# A repeated commit marker hid the loss of a row

**Found by** reasoning about the commit path, and reproduced by the independent test of leads.

**Symptom.** The coordinator wrote one marker twice. A power loss then took the next checkpoint's only row in that partition, and the checkpoint was committed without it.

**Cause.** The check before a commit counted offsets, and the second marker had the offset of the row.

**Fix.** Offsets count as rows only while the topic is synced and the partition's leader epoch is unchanged. Otherwise `WrittenRowCheck` reads the first and the last batch, and compares their sequence numbers with the row count.
If the partition has other records too, it counts the rows of the transaction's producer id. Likewise, a marker confirms rows without a read only if it has their leader epoch.

**Cost.** Two reads for each partition whose leader has changed during a checkpoint, and for each written partition with `--kafka-sync off`. An ordinary commit sends no further request.

**Test.** `PublicationVisibilityTest.refusesCommitWhenRepeatedMarkerHasTheOffsetOfLostRow`.
