# A rolling restart of the brokers stopped the output of a job with two workers

**Found by** the independent test of the connectors. Also in `6e56040`.

**Symptom.** `--output` named only broker 1. Broker 2 restarted, and then broker 1 shut down. The job published nothing and reported `Cannot reach Kafka`.

**Cause.** Each metadata response replaced [the shared list of brokers](bug-lost-bootstrap-broker-stops-output.md). The secondary worker last fetched one while broker 2 was down.

**Fix.** Responses are merged by broker id. An absent broker keeps its last address and is asked last.

**Cost.** A removed broker stays in the list for the lifetime of the source or sink. Each metadata look-up tries its address, but does not wait for it.
If another cluster takes that address, it can answer while all other brokers fail or are slow, as at an outdated bootstrap address.
Only the source's check of the cluster id and the sink's check of topic ids detect that; it was not tested.

**Test.** `system-tests/known-issues/kafka/rolling-broker-restart-stops-output/verify`.
