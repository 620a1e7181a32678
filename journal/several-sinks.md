# Several sinks

**Problem.** One job could not feed billing, alarms and a lake. Relay jobs lost the checkpoint boundaries: during a catch-up, 1 of 16 samples of a relay's table matched no upstream checkpoint.
A second sink behind the existing rule, at most two unpublished checkpoints, would let a lake outage stop the bills.

Only the chosen options were built. The others were rejected by reasoning.

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| One row for each upsert key | A decoder in every sink; or the last write wins in the sink | The engine stages its own row format and encodes at the writer. Kafka needs exact row counts before a transaction, and each row's header needs the commit's checkpoint. A single sink without an interval keeps its own format |
| A value that the sink refuses | Find it at publication | The sink's encoder also runs at staging, unless it accepts all values. Otherwise a saved checkpoint could never be published |
| The range of a transaction | Whatever is saved at each try | It is in the job's record before the transaction begins, and is fixed once a commit may have been tried. Kafka can expose a part of a commit, which only the same rows complete. So the first publication after a recovery or an outage is not extended |
| Thousands of unpublished checkpoints | A list in the record, 190 bytes each; a listing of the store, which also has unsaved manifests; a pointer in each manifest, one serial read each | At 32 entries the list moves into the next manifest. That needs no further write, and 3,600 checkpoints take about 116 serial reads. The log stays below 8 KB at 5,000 |
| Garbage | Keep all until the slowest sink has it; or read the backlog's manifests for their objects | State follows the fastest sink. Bundles, spills and manifests, known by name, follow the slowest |
| The backlog's unit | Time; bytes | Checkpoints. By time, two hours without workers would fill it. Bytes would need a sum that survives the leader |
| A sink's identity | Its location, which may change | A name, first that of a stream ([later rules](lagging-sinks-and-new-jobs.md)), appended to the job id in its commit records. Swapped or aliased outputs would otherwise pass as "already published" |
| Shards of combined upserts | The sink's count, which is 1 for PostgreSQL | A multiple of it, up to the parallelism, so all workers combine |
| A preparation or a probe | Asks all sinks | It skips an unchanged sink, or one that two workers in turn could not reach. A new partition or a cut-off worker would otherwise wait for the lake |
| The scan for an added sink, beyond its function | A flag on each shuffled record, which timers and state would lose; refusing by the graph, which would refuse the meter job | A record is dropped before a shuffle or group that leads to no added stream, and a checkpoint callback that only the scan requested counts as the scan. A record that leads to both an added and an append stream halts the job, as does a timer. Filtering only at the outputs doubled 100 appended rows in `AddedSinkScanTest` |
| A stream in two sinks | Built in | The job writes it under two names |

## Measured

`bin/benchmark sinks --meters 100000 --rate 50000 --cores 4 --workers 2 --phase 30s`, one run on a loaded machine, with verified output. Kafka's worst lag was 1.27 s before PostgreSQL was paused,
1.22 s during the pause and 1.16 s after it. PostgreSQL had its 30 missed checkpoints 1.1 s after it resumed. The cost of the engine's row format at 2 million events/s is unmeasured.

## What failed

- The first model had publishers for both sinks: 138 million states and 9 minutes. They share only the collector, so the second sink is now a counter: 2 million states with one more epoch.
- Counting the record's unpublished checkpoints stopped a job for good after its dead sink was dropped, because the position goes only with the next save. The trigger now counts for each current sink.
- Predicting no write time while a batch loads raised a slow single sink's lag from two publications to three. `SlowSinkTest` found it.
- The failures of an attempt's only worker counted as an outage of the sink, so a worker that was cut off from it was never probed. Seeds 3000000268 and 3000001265 found it. Each publication of another sink also cleared the suspicion.
- A sink's lag from trigger times read 0 after a change of leader with another clock.

## Limits

- Of two copies of a job's record, [the first sink selects one](cold-starts.md).
- After the loss of the metadata, a partial Kafka commit of a job that combines checkpoints is not repaired, because only the record had its range.
- A planned restart of such a job publishes before it switches, not meanwhile.
- `weir state inspect` verifies the staged rows of only the checkpoints that the record lists.

**An upgrade that removed a sink that was down stopped all sinks.** It took its last checkpoint and waited for that sink without a limit, and the same command with `--drop-saved` counted as equal and joined it.
The upgrade now takes no savepoint while such a sink fails, and is refused after 30 s. Two requests are equal only if they drop the same names.
