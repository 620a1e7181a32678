# A connection that closed directly after its TLS 1.3 handshake halted the job

**Found by** the independent test of the connectors. Also in `6e56040`.

**How it showed.** A proxy sent a FIN together with the client's `Finished` record. The job halted with `Authentication with Kafka ... failed`, and the cause `(bad_record_mac) Tag mismatch`.

**Cause.** The broker then sends a record that the client cannot decrypt. The Kafka library reports every TLS error between the handshake and the first data as an authentication failure.

**Fix.** `LoginFailures` treats `bad_record_mac` as transient, for input and output.

**Cost.** A server that refuses a client certificate with such a record now causes retries with that message, and no halt. There are public reports of this from older Java 17 builds.
Kafka 4.4 on Java 17 and 25 sent a proper alert in all 160 tries with a missing or untrusted certificate.

**Test.** `system-tests/known-issues/kafka/closed-tls-connection-halts-job/verify`. `KafkaSourceSecurityTest.haltsWithoutClientCertificate` shows that a refusal after the handshake still halts.
