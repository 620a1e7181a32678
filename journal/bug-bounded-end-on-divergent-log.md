# A bounded job finished on another log

**Found by** the independent test that followed up the open leads.

**How it showed.** After two unclean elections, the job finished without 100 records of its input and with 100 others.

**Cause.** A leader that never had an epoch answers for an earlier one. Only the offset of that answer was compared with the end.

**Fix.** The end is saved with the epoch of the record before it, found as for [a start offset](bug-start-offset-misses-truncation.md), and an answer with a lower epoch halts the job.

**Cost.** Version 2 of the Kafka position. Version 1 is read, and its end is checked by the offset alone, because its epoch may have had no records.

**Test.** `KafkaSourceFaultTest.haltsOnLongerLogOfEarlierEpoch`, and `continuesFromOffsetsThatWereTakenInEpochWithoutRecords` for version 1.
