# A worker that alone could not reach the Schema Registry kept its tasks

**Found by** the independent test of Kafka input.

**How it showed.** Its partitions waited for 100 s, although two other workers could have read them.

**Cause.** The probe that compares workers asked only Kafka.

**Fix.** For Avro, it also sends one request to the registry. "Not found" and "forbidden" pass, so an unknown id moves no task; refused credentials fail.

**Cost.** While the registry is down for all workers, the probe cannot single out a worker that is cut off from Kafka.

**Test.** `KafkaInputOptionsTest.isReachableOnlyIfTheRegistryAnswers`.
