# A truncation within one leader epoch went unnoticed

**Found by** the second independent test that followed up the open leads.

**How it showed.** A Kafka 3.9.1 broker lost its last 50 records in a power loss, kept its epoch, and took 100 more. The resumed job skipped 50.

**Cause.** The leader epoch was the only evidence that the log was the one that had been read.

**Fix.** A position also has the CRC of the batch before its offset, and of the batch before a bounded end. When records arrive on a new connection, both readers fetch those batches again and
compare before they queue the records; a broker cannot restart without closing its connections. A batch that compaction has rewritten or that was deleted is not compared.

**Cost.** One more fetch of a batch for each partition, or two if it is bounded, after each start and reconnection. Two more fields in version 2 of the Kafka position. A position of version 1 is unprotected until the next record is read.

**Test.** `KafkaSourceTest.haltsOnBatchThatWasReplacedWithinItsEpoch`.
