# A connection that closed directly after its TLS 1.2 handshake halted the job

**Found by** the independent test of the connectors. Also in `6e56040`.

**Symptom.** A proxy sent a FIN with the client's `Finished` record. The job halted with `Authentication with Kafka ... failed`, and the cause `Invalid Alert message: no sufficient data`.

**Cause.** [The fix for TLS 1.3](bug-closed-tls-connection-halts-job.md) matched only `bad_record_mac`. Presumably the client parses an encrypted `close_notify` as a plain alert; the bytes were not captured.

**Fix.** `LoginFailures` also treats an alert that cannot be parsed as transient, for input and output.

**Cost.** A server that refuses a client with such an alert causes retries with that message, and no halt.

**Test.** `system-tests/known-issues/kafka/closed-tls12-connection-halts-job/verify`. `KafkaSourceSecurityTest` shows that refused credentials still halt.
