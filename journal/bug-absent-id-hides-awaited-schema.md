# A missing id for which no record waited degraded the job, and hid the id that blocked it

**Found by** the independent test of the connectors.

**How it showed.** The status named id 17 of `invalid-schema-ids` while records flowed, and also while id 99 blocked a partition. No row was wrong.

**Cause.** Each rejected branch looks the missing ids up, and `SchemaRegistry.findOutage` returned any recent failure.

**Fix.** A reader reports only the failure of an id at which the last read of one of its partitions has stopped.

**Cost.** One array write for each read.

**Test.** `KafkaInputOptionsTest.reportsOnlyTheSchemaIdThatBlocksPartition`.
