# Input that is partitioned by key already

## Problem

Kafka's default partitioner keeps a meter in the partition `murmur2(key bytes) % partitions`. If the task that reads a partition also owned its meters, no reading
would cross the network, and none would need to be serialized. The target on such input was 4 times Flink's events per CPU-second, against 3 times on any input.
So the skipped shuffle had to save a quarter of the CPU time. **It saves at most a sixth, and was not built.**

`weir generate --default-partitioner` and `bin/benchmark drain --default-partitioner` write such input. The engine shuffles it like any other.

## The upper bound

Two throwaway changes to `9642931` measured the most that a real design could gain. Both ignore the key's owner, so neither can restore, rescale or follow a meter that moves.
On 10 million records without such events, both passed `weir verify`. The timed runs were not verified.

- **No network**: `ShuffleWriter` sends each reading to the keyed task with the sender's index. It is still encoded, queued and decoded.
- **No serialization**: the source's thread collects 128 readings as objects, and calls that task's function under a lock. Nothing is queued, and the readings are still in its cache.

CPU-seconds of all engine processes for 1 million meters x 192 rounds, from Kafka to Kafka, on a loaded machine:

| | As it is | No network | No network and no serialization |
| --- | --- | --- | --- |
| One process; the three at once on 4 vCPUs each, rotated | 108.3, 110.4, 108.0 | 111.0, 105.7, 103.2 | 96.5, 91.5, 92.6 |
| Gain in each round | | -2%, 4%, 4% | 11%, 17%, 14% |
| 4 workers on 8 vCPUs, in turns | 174.6, 170.9, 187.7 | 163.9, 157.6, 125.5 | 146.5, 140.5, 117.4 |
| Gain in the first two rounds | | 6%, 8% | 16%, 18% |

In the last round on 4 workers, the machine's other load fell after the first run, so only its last two runs compare. The workers spoke over loopback; a slow network would gain more.

The wrong guess was that the network is the larger part. It is the smaller one, also on 4 workers, because a batch of 64 KiB costs little for each record.
So the network does not explain why four processes cost more than one. Each of them starts and compiles the same code.

## What a real design would add

- **A second hash order.** Stored tables are sorted by one hash, and a task owns a range of it. Each partition has keys of every range. With ownership by partition, a task of a job
  that was saved earlier would reference all tables of all tasks, or the restore would first sort 1.3 TB again. Adding a partition moves most keys, and would need that sort again.
- **The owner of each record.** A meter that moved is counted once only if each reading goes to its key's owner, wherever it was read. That takes the decimal text of the id and its murmur2 for each reading, which the bound leaves out.
- **Alignment.** A reading that follows its source's barrier must not reach the function before the other sources' barriers have, since any of them may send a moved meter.
  The direct call must therefore stop during alignment, or fall back to the queue. The bound ignores this too.
- **Skew.** A large partition would become a hot keyed task. Now its meters spread over all tasks.

## Decision

The gain is below 11 to 18% of a drain. The task threads of a live job took a seventh of its CPU time ([plain-job.md](plain-job.md)), so it would gain less. That does not pay for a second stored order
and a restore that takes time in proportion to the history. The part of the gain that needs no partitioning went into the shuffle itself: its write takes half the time that it did ([plain-job.md](plain-job.md)).
