# The production shape on separate machines

The shape is 128 two-core workers, 512 tasks and partitions, 30 million meters and 2 million events/s, with 40 two-core brokers.
One run of 2600439c was exact, but its worst lag was 12 s when steady, 32 s at a close and 43 s through a silent worker, and a backlog drained at about 1 million events/s.
The targets are 4 s, 10 s, 10 s and 10 million events/s.

## The question

The send window (paused-workers.md), the data path and the publication have changed since. `bin/benchmark headroom` imitates slow hosts on one machine,
with 20 workers, 4 brokers and loopback links. It cannot have 128 workers' links, the slowest of 128 writers and 40 brokers, or the cores for 10 million events/s.

**With 128 workers, 512 tasks and 40 brokers on real links, what are the lag and the drain rate now, and which phase limits them?**

A smaller cluster does not answer that, because each phase of a checkpoint waits for the slowest of these processes. Small state suffices, so the state is not aged.
`deploy/hosts/run-load-test` is the test, and its defaults are this shape.

## The answer, at 2854be21

One run, with small state and no TLS to Kafka or the store. `weir verify` accepted 1.72 billion records, and no recovery was without a fault.

| | Result | Target |
| --- | --- | --- |
| Steady lag | 2.6 s median, 8.0 s worst | 4 s: **missed** |
| Close | 15.2 s; one publication of 34 million rows took 7.2 s | 10 s: **missed** |
| Silent worker; never the committing one, and not timed before a save | 8.1, 9.1 and 7.3 s; fencing the sink took 1.6 to 4.5 s | 10 s |
| Drain of 238 s of input | 8.1 million events/s, and 9.9 with the live input | 10 million: **missed** |

Slow writes followed the brokers that lost most CPU time to their hosts. In the drain, sources lacked credit at a quarter of the CPU. `weir stop` took 72 s.
[time-breakdown.md](time-breakdown.md) has a second run, with the time of each phase.

## The question at full state

**With 3,360 windows for each of 30 million meters, do the import, the store and the commands work, and what does the state add to the lag of each fault?**

The import's shuffle, the listings and the refill of all caches grow with the number of objects and servers, so only the full size answers that.
One sixteenth of it runs first, with the same state on each worker, to size the store and time the import.
