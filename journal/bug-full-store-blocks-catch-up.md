# A backlog that had filled the snapshot store could not be published

**Found by** an independent test at the limits: `limits/full-store-blocks-catch-up`.

**How it showed.** A sink with upserts was down until its backlog filled the store. After its return, all sinks waited for `No space left on device`.

**Cause.** The combination of a range stored its spills and its result before anything was published, and repeated a refused write for ever.

| Option | Result |
| --- | --- |
| Record a range only after its combination, and halve it when the store refuses | Rejected by reasoning. A recorded range is fixed after a recovery, and is then combined again, perhaps in a store that has filled meanwhile. Each Iceberg commit is such a range |
| Spill to the local disk | Rejected: a worker may have none, and the result goes to another worker |
| **Combine without the store** | Chosen. It also serves a fixed range |

**Fix.** A combination tries each write once. After a refusal it deletes what it has stored, and only counts the last rows of each shard, which the transaction needs in advance. The shard's writer then computes them again (`UnstoredCombination`).
Keys that exceed the heap take one pass over the staged rows for each range of hashes. Spills are now deleted at the end of a combination, not after its publication.

Two more waits needed a save that a full store refuses:

- After a [cold start](cold-starts.md), the other sinks waited for a new checkpoint in the first. They now publish after 30 s without a save, if the attempt reports an outage. That extends the exception for a full backlog.
- A new leader knows the backlog's objects only from a sweep, and swept only after a publication. Sweeps [no longer need one](bug-leftovers-fill-store.md).

The status named only the sink that was down. It now names the workers' outage too.

**A regression.** At first, one refused write committed a range to those passes. An independent test of the fix (`brief-refusal-makes-catch-up-quadratic`) had a backlog of 300 MiB read 72 GB, long after the store was back.
Now a shard gets four passes. If it needs more, the leader shortens the range to a quarter of its rows, and each publication doubles that limit again, so the work is linear.
Only a fixed range continues, and it tries the store again whenever its passes have doubled.

**Cost.** After a refused write, the upserts are read several times, one thread writes them, and the backlog takes more commits. A fixed range in a store that stays full is read twice for each 64th of the heap that its distinct keys take.

**Tests.** `BacklogTest` with `QUOTA`, through a restart of the workers, the leader and all processes; its count of reads; and `StagedRowConverterTest`. The simulator's rejected writes take the same path in random seeds.

## A range above the transaction timeout

A lead from reading, which `BacklogTest` confirmed: a range is planned at the measured speed, and was kept through all retries, so a sink that had become four times slower never committed it, and Kafka's sink would halt.
A write that fails after half of the timeout now gets a range with a quarter of the rows. A range of which a commit may have been tried, as after a recovery, stays fixed.
