# Leads on Kafka, mirrors and stale facts

| Lead | Outcome |
| --- | --- |
| A deposed broker also misleads `start=latest`, a table's load, the check for added partitions and the sink | [Fixed](bug-stale-broker-confirms-itself.md) in their common look-up |
| The removal of `flush.messages` is missed while a sink is open | [Fixed](bug-unsynced-kafka-repeats-rows.md): it is noticed within 3 s |
| A missing replica is missed for 5 to 8 s after a restart | [Fixed](bug-outage-counts-as-idle-time.md): an end without a look-up is in doubt |
| A change stream removes the watermark from commit records | [True, and right](bug-change-stream-disables-idle-timeout.md) |
| A sink pins another cluster at a retired address | [Fixed](bug-sink-pins-foreign-cluster.md) |
| A stale majority halts a job whose partition it does not know | [Fixed](bug-stale-broker-confirms-itself.md) |
| The direct reader takes a follower's compaction gaps for damage | No. Only tables accept gaps, and they read from leaders. For a stream, the leader then decides |
| A follower's backup has no fingerprint and no warning | Right, by reading: a fingerprint only finds a position in a mirror, and a follower refuses every mirror |
| A cancel leaves its transaction open | True, until the timeout or the prefix's next session, as after a kill. An abort was rejected, by reading: `InitProducerId` aborts a successor's transaction too, and `EndTxn` lets another worker's late batch hang for good on brokers that do not verify it |
| An outage counts as a transaction timeout | By reading, only with a timeout below the 30 s after which a write without progress fails, and while a session can still open. Not changed |
| `KafkaReader.findOutage` dominates with many partitions | Not reproduced. With one record a second in each partition, a job took 2.7 s of CPU in 25 s with 200 partitions, and 4.8 s with 2,000. No sample of its profile had that method |
| `--accept-lost-rows` also skips partitions that could be repaired | Reproduced, and [fixed](bug-accepted-loss-skips-repair.md) |
| A follower that starts after the final commit never ends | [Fixed](bug-follower-never-closes-last-windows.md) |

## A mirror that loses or repeats records

A restore verifies where the mirror continues, by the records before the position. Differences before that sample do not matter, because the state already has those records.
Differences after the position give wrong rows, and no program can notice them. Let the original continue with `a, b`. A mirror that has lost `a` equals, byte for byte, the exact mirror of an original that continues with `b`,
and the backup precedes both. A repeat is the same with `a, a`. The original is gone, and a mirror's producer ids and offsets say nothing about it. So an exact mirror stays a requirement; MirrorMaker needs its exactly-once mode for it. `kafka/mirror-loses-later-record` shows it.

## MinIO's power loss

MinIO answers an upload after it has renamed the file, and does not sync the directory ([measured](scale.md)). Until the kernel writes that, a `GET`, a `HEAD` and a listing all come from the page cache, so every answer equals that of a durable object.
The S3 API has no request that syncs, and a copy is renamed in the same way. A client could only wait for the kernel's write-back, about 5 to 30 s with no guarantee, before each save, which ends the promise on lag.
It cannot fall back to an earlier checkpoint either, once rows are published. `chattr +D`, which `deploy/hosts` sets, closes the gap; without it the job halts, and publishes no wrong row.
