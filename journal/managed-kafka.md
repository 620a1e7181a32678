# Kafka as a managed service

No cloud service was contacted. The tests use real brokers, with a policy class or a proxy that emulates a service's documented behavior.

## One view of a cluster

Clients remembered brokers' addresses, and accepted any cluster there. Now each source and sink has one `ClusterView`, with a pinned id.

| Option | Result |
| --- | --- |
| Check the id only in metadata look-ups | A cached leader or coordinator address, and `FindCoordinator` on any broker, would still reach the other cluster |
| The library's check in `ApiVersions` v5 (KIP-1242) | Older brokers ignore it, and it needs the broker's node id, which a bootstrap address lacks |
| Send the check and the first request together | The broker would run the request before the client has read the answer |
| **A connection carries only metadata requests until one has returned the id** | One more round trip for a connection that does not start with a look-up |

Another cluster is an outage of that address, and halts the job only if every known address belongs to one. The same holds for a refused login at a discovered address:
another cluster usually refuses the credentials before it reports its id.

**Limits.** A source has the id in its saved positions. A sink saves none, so each process pins the first answer from the servers in `--output`. The stock producer and consumer make their own connections.
