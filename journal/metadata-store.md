# Metadata store: reads, fail-over and the embedded server

Figures are from `PlatformBenchmark DIRECTORY failover|embedded` on a shared AMD EPYC guest (load average 10).

## Linearizable reads

The usual recipe is `sync` and then a read. In ZooKeeper 3.9.7, `Leader.processSync` answers at once when no proposal is outstanding,
without asking a quorum, so a deposed leader serves a stale epoch. The publisher's epoch check cannot accept that.
Each read therefore follows a `multi` with one `check`, which is a logged quorum transaction. A read takes about 5 ms on three local servers.

## Fail-over

A standby takes over after 3 s, so a slower fail-over between ZooKeeper servers rolls every job back. The stock client notices a hung server after
two thirds of the session timeout and then sleeps for up to 1 s. Curator was the plan, but it keeps that client's timing, and Weir uses none of its recipes.
Weir has no ephemeral nodes or watches, so it drops the session after 1 s without a reply and opens one on the next server.

| Fault (`tickTime=500`, `syncLimit=10`) | Time of one read |
| --- | --- |
| Leader killed | 0.50 to 0.69 s in six runs |
| Leader paused, timeout doubled after every attempt | 9.4 s, one run |
| Leader paused, timeout doubled after a round over all servers (chosen) | 5.5 s, one run; 5 s of it is the ensemble's `syncLimit` |

The first rule was a mistake: it gave the longest timeout to the paused server just when the others had elected a new leader.
A hung ZooKeeper leader can still cost a rollback, but no wrong result.

A repeated write that meets a version conflict may have conflicted with its own first attempt. Comparing the bytes would let two writers of
equal bytes both win, so the store reports an unknown outcome and the caller reads back.

## An ensemble that went back in time

ZooKeeper's client refuses an older server only within one session. The store remembers the root's creation time and each key's highest version,
and checks them on every new session before any write. A new process has nothing to compare with.

## Embedded server

- The stock server rewrites a snapshot in place without a sync, and cannot start if its only snapshot is incomplete. `CrashSafeLog` always takes the atomic path.
- `PurgeTxnLog` prints to standard output, which the kill test found. A few lines replace it.
- Start, one read and stop on one core took 0.95, 1.85 and 1.82 s of CPU. Half of the main path was the platform MBean server. Overriding `registerJMX`
  was not enough, because the first connection starts it too. Without both: 0.65, 1.11 and 1.15 s, in alternating runs.
- Digest authentication accepts any password, so only ACLs protect data. Stored ACLs would lock out a user who deleted the credentials.
  The server rewrites them in memory before it serves.
