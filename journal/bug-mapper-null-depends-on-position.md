# A mapper's null had three outcomes

**Found by** the independent test that followed up the open leads.

**How it showed.** Depending on the earlier records, the job halted without an offset, halted with another exception, or published an invalid record with another record's cause.

**Cause.** The null check was skipped if the result equalled the previous record in its slot, which is null in a new slot and after an invalid record. Exceptions were thrown while a group was decoded, before its earlier records were passed on.

**Fix.** The check always runs. A decoder's exception is thrown after the earlier records of its group, and `RecordConsumer.setFailedOffset` gives its offset to the failure's message.

**Cost.** A method with a default in `RecordConsumer`.

**Test.** `KafkaInputOptionsTest.failsAtTheOffsetOfANullFromTheMapper`.
