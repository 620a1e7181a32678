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
