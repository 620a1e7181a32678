# Kafka connections that outlive an attempt

**Problem.** Each attempt opened all of its connections again, and an upgrade's preparation opened two more clients to all brokers. On 128 workers and 40 brokers (`bc513d5b`), the first 0.45 s of a fence of 2.6 s were its handshakes.
Each reader opened two connections in sequence, the second to verify its position. The workers had their first two fetches for each reader answered a median of 0.11 to 0.25 s after the deployment, and the last after 0.4 to 1.7 s.
[Earlier entries](kafka-commit-path.md#not-taken) had rejected a pool, because it saves only five round trips. At this size a round trip waits for the slowest broker.

## Options

| Option | Verdict |
| --- | --- |
| Pass the sink's session on in a recovery, as a switch does | Not built. It is valid only while no transaction is open, and the fence then ends before the first save anyway |
| A pool in each source and sink | Not built. An upgrade creates new ones |
| **A pool for the process** (`ReusableClient`) | Chosen. Sessions, writers and readers run every check as before, over old connections |
| One pool for the look-ups of input and output | Built first. A session could take the client of the input's check, which the first save waits for |

A client is kept for 15 s. Its next user must have the same servers, purpose and client properties, and must already know the cluster's id, because a name may have moved to another cluster. So a new sink opens one connection first.
A client is closed after a failure, or if any request but a look-up is unanswered. An upgrade is prepared on the primary worker, which has the clients.

**Two wrong first versions.** A kept client also keeps the library's shared OAuth login, so new clients got its expired token (`KafkaOAuthTest`). Only clients without a login, or with PLAIN or SCRAM, are now kept. And [only the credentials were compared](bug-kept-connection-keeps-old-properties.md).

## Result

These are the runs of [recovery-warm-up.md](recovery-warm-up.md#results), which have other changes too; the steps below are those that only wait for brokers. The links have no TLS, and there are 3 brokers.

| ms, with a round trip of 20 ms | `bc513d5b` | With the pool |
| --- | --- | --- |
| Silent worker: deployed, until the sink is fenced | 800, 763, 703 | 605, 656, 649 |
| Upgrade: the same | 705, 663, 655 | 554, 600, 552 |
| Leader: the same | 658, 595, 671 | 600, 626, 645 |
| Upgrade: restored, until the first trigger | 173, 157, 162 | 51, 147, 49 |
| Leader: the same | 215, 164, 146 | 78, 86, 89 |
| Upgrade: preparation | 674, 703, 695 | 648, 657, 668 |

## What remains

- **A fence is about 30 requests in sequence, and about 45 after an open transaction.** In the fence of 2.6 s, reading the aborted rows' first and last batches took 0.56 s, two look-ups 0.5 s and the abort 0.3 s. Each of those reads is evidence for the next, and none was removed.
- A reader's second connection is idle, so it is replaced after `connections.max.idle.ms`. A reader with a fetch in flight, as on an idle partition, is not kept.
- A new primary has no connections, and in a switch it fences only after the previous attempt's last publication.
