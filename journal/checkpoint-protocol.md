# The checkpoint protocol

The problem: keep P1 to P4 under crashes, pauses and lost replies, with a protocol small enough to model and to simulate. These choices were
made by reasoning before any code ran. The evidence for them is the simulator (simulator.md), the model (protocol-model.md) and the fault
suite (fault-suite.md); the rejected options were not built.

| Question | Rejected | Chosen | Why |
| --- | --- | --- | --- |
| A checkpoint fails | Abort it and go on | Retry its uploads; otherwise end the epoch | After an abort, dirty rows, upserts and staged output must be merged back into the next checkpoint. Without aborts, "changed since the last saved checkpoint" needs no code. |
| Barriers | One for each task pair | A checkpoint number on each batch, and one merged barrier for each worker pair | 512 tasks have 262,144 channels. A task that has sent its barrier keeps sending before its worker's merged barrier leaves, so the batch must say which side it is on. |
| Credits | For each worker and receiver | For each task pair | Shared credits deadlock: batches that alignment holds use up the credit that a sibling task needs to reach its barrier. |
| Leader election | Ephemeral nodes and watches | Compare-and-swap on one record, polled | The store's interface is then read, compare-and-swap and list, and the simulator runs the real election. It costs 3 s after `kill -9` of the leader. |
| New partitions | Add them to running readers | Restart from the saved checkpoint with a new manifest | Readers keep a fixed set, and the new partition's first watermark is durable before its first record. It costs one rollback. |
| Deployment | Buffer frames of a future epoch | Restore everywhere, then start | No buffer, and a frame of an unknown epoch is always stale. It costs one round trip. |
| Job code on the coordinator | Build the graph there | Only workers load jars | A job cannot crash the leader. A submission therefore waits for a worker. |
| Publication | One writer; or a commit for each task | One transaction whose shards every worker writes | One writer cannot carry 30 million rows a minute on small machines, and commits for each task are not atomic. |
| Savepoints | A full copy | A checkpoint that the collector keeps | It takes no time at 2 TB. The copy happens only when another job starts from it. |
| Control messages and manifests | Protobuf | Java records as JSON, with a versioned and checksummed header | Sealed records give exhaustive switches, and an operator can read a manifest. Messages are few; records use a binary format. |
| Liveness | Workers send heartbeats | Workers answer pings | A heartbeat alone hides a cut from the leader to the worker. |
| Timeouts | Deadlines on a clock | Counts of ticks | A process that resumes from a pause does not suspect everyone at once. |

## Wrong guesses

- A fixed target for the queueing delay was expected to be enough for the credit window. On 204 workers the windows shrank to one record
  (scale.md), and a task that slowed suddenly was flooded by unused credit (alignment.md).
- One checkpoint soon after a recovery was expected to clear the lag. It often did not cover the backlog (recovery-lag.md).
- Falling back to all workers when too few are preferred undid the eviction of a worker with a broken link (simulator.md).
- A copied savepoint keeps its object names, which could equal those that the new job creates (simulator.md).
