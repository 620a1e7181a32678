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

## Refused topic settings

Weir set `flush.messages=1` and `unclean.leader.election.enable=false` in every new topic. Under a policy that refuses them no job started, not even with `--kafka-sync off`.

| Option | Result |
| --- | --- |
| Name `--kafka-sync off` in the error | No start with default flags, and that flag also accepts a single unsynced replica |
| Continue unsynced after any refusal | One missing ACL on a single broker would bring back [the silent loss](bug-K4-lost-marker-then-retention.md) |
| **Continue unsynced only with 3 replicas, 2 in sync and no unclean election** | One broker's failure loses nothing. A simultaneous power loss still can, which no client can prevent there |

A session is synced only if a broker has reported the setting, so recoveries use the stricter checks of an unsynced output. A service that confirms the setting and ignores it costs each new session 2 s.

Creation validates all settings, then all but `flush.messages`, then none, and adds those that differ from the defaults one at a time. Starting from none is simpler, but fails under a policy that demands explicit settings.

## Connections

| Cause of new connections | Before | Now |
| --- | --- | --- |
| Five partition checks, for each broker (measured) | 5 | 1 |
| A worker's warm-up at each recovery (by reading) | One to every broker | One to a random broker |
| After a refused login | At once, by every client | One in each delay for a source or sink, from 25–50 ms up to 0.5–1 s |

The library's `reconnect.backoff.ms` was the first plan. It belongs to one client, and most of Weir's clients live for one call. It also delays the failure of a request to a dead broker, and so the change to the new leader.
`LoginBackoff` is therefore shared, and follows only refused logins.

Each reading task still has its own connections for fetches and for metadata, and each concurrent write has its own, because a broker serves one request of a connection at a time.

## Servers that cannot work

A submission reads `ApiVersions`, and asks once for the transaction coordinator. Waiting for the coordinator would refuse a healthy cluster during a failover, so only a denial or a transaction log that cannot be created refuses the job.
Redpanda advertises the APIs, so it is recognized by the prefix `redpanda.` of its cluster id. That it cannot work is from its source; it was not run.

## ZooKeeper behind one name

A single address got no failover timeout, so one frozen server behind a Kubernetes Service stalled a request for 10 s, and deposed the leader. Every address but a loopback one now counts as three servers.
Counting it as one would double the timeout at each silent server, and two in a row would exceed the takeover timeout of 3 s.
