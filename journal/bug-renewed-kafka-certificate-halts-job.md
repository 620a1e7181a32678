# A renewed client certificate halted the job

**Found by** the independent test of long runs.

**How it showed.** The key store was replaced in time. After the old certificate's expiry, a broker restart halted the job.

**Cause.** A client read its credentials once, and the first refusal was final.

**Fix.** A client remembers the security properties and the content of the stores with which it made each connection. After a refusal it reads them again, and if they differ, it reconnects with the new ones. The consumer reader replaces its consumer likewise, and the producer writer fails its transaction, so that a new session begins. Asking whether the client had ever authenticated was rejected, because a client may first connect long after its creation.

**Cost.** The stores are read once more for each client.

**Test.** `KafkaSourceSecurityTest.continuesWithPasswordThatWasReplacedInTheFile` and `noticesKeyStoreThatWasReplacedAtItsPath`; `KafkaSinkSecurityTest.producerDoesNotHaltOnPasswordThatWasReplacedInTheFile`.

## A second cause

The halt still occurred, depending on timing. The library's `NetworkClient` keeps a node's authentication failure until a connection to it succeeds.
If the connection after a refusal failed for any other reason, as when the broker stops, `BrokerClient` took the old refusal for one of the renewed certificate.
It now notes the stored refusal before it reconnects, and ignores that one. A half-written key store, the first guess, is not needed for the halt.

**Test.** `KafkaSourceSecurityTest.doesNotHaltIfBrokerStopsAfterRefusingReplacedCertificate`.
