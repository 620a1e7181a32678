# Reading from a replica in the worker's zone

## Problem

With three zones, two thirds of the input crossed a zone on its way to a worker, because the direct reader asked only leaders. The stock consumer can read from followers, at several times the CPU.

## Options

| Option | Verdict |
| --- | --- |
| Send the rack, and follow the leader's redirection | Rejected. It needs `replica.selector.class` on the brokers, and one more round trip after each restart |
| **Choose an in-sync replica from the metadata** (`ReplicaSelector`) | Chosen. A follower answers any consumer's fetch of version 11 or later, as `FollowerFetchTest` shows on brokers without a selector |
| Place a source task in the zone of its partition's leader | Rejected. Leaders move, and keyed state would have to follow |

Only the chosen option was built.

## Why the checks still hold

A follower serves only up to its own last stable offset, with its own list of aborted transactions, so `read_committed` holds. It checks the leader epoch and the last fetched epoch as a leader does.
The checksum of the preceding batch is compared once for each broker, leader epoch and connection.

But a follower's refusal proves nothing: it may be behind the position, or have deleted older records first. So every answer other than records sends the partition to the leader, and only the leader's answer can halt the job.

A follower that is cut off from its leader stays in sync for 30 s, and answers with no records and no error. The reader therefore also returns to the leader after 2 s without records.
An idle partition then stays there, which costs no traffic.

## The loss of a zone

```sh
bin/benchmark zone --workers 3 --cores 9 --meters 300000 --rate 20000 --duration 75s -- --parallelism 12 --checkpoint-interval 500ms
```

Each of three zones had a broker, a ZooKeeper server, a coordinator and a worker. All four processes of the leader's zone got SIGSTOP. The snapshot store was a directory that stayed available.
In one run at a load average of 46, the worst lag was 12.3 s, against 1.1 s before, and the output was verified.

| Part | s |
| --- | --- |
| Until a standby had the leader record. It needs a ZooKeeper quorum with a leader, and `syncLimit` was 5 s | 8.3 |
| The new leader waits for its previous number of workers | 2.1 |
| Restore, and the first new publication | 1.2 |

The engine needed no change for this. Not measured: the traffic that is saved, and the delay that a follower adds to the lag.
