# A healthy worker that saturates its uplink is excluded, and its write starts again

**Found by** the independent test of the fix named below.

**Promise.** C12: without faults there is no recovery, and overload moves no task. Regression of b8e70d00.

**Trigger.** Two workers have equal uplinks of 1 Mbit/s, with a router queue of 100 packets and CUBIC. One writes a checkpoint of 5 MB, which takes 43 s.
The queue must be on a router: TCP Small Queues limit one on `lo`, which is probably why the journal's runs excluded nobody.

**Effect.** worker-2 is excluded after 22 s and worker-1 after another 32 s, both as "cannot reach a store, input or output".
The rows appear after 99 s, and the epoch is 4. 6e56040 publishes after 69 s in epoch 1. The doubling works; by the code it resets once the job keeps up, so each large window close would pay again.
Not seen at 4 Mbit/s with 256 packets, or at 8 Mbit/s with 256 or 1,000.

**Cause.** `WorkerSupervisor.java:163` (`listCutOffSuspects`) makes the writer a suspect. Its probe needs several round trips behind its own write, and exceeds 4 s.
The control is idle. `PeerComparison.recordPass` discards a suspect's late pass.

**Open. Untried:** Probe while the write is paused (the writer stops sending for one round), or have it report its byte rate and exclude it only if that rate could not carry the probe in 4 s.

**Test.** The expected failure `kafka/saturated-link-excludes-healthy-writer`.
