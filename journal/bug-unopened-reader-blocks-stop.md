# A reader that could not open blocked a stop and all other inputs

**Found by** an independent test of [the check for added partitions](bug-added-partition-records-late.md).

**Cause.** A checkpoint that waits for an unreachable source is given up in a recovery. Its restore then waited for a custom source's `openReader`. Only Kafka's readers opened without their server.

**Fix.** If a command or another stream waits 5 s for a restore with an outage, and no worker passes the probes, the leader lets the readers open in the background. `DeferredReader` has moved from the Kafka table into the runtime for that.

**Wrong guess.** The first version deferred at each failure. A worker whose reader never opens, although its probes pass, then escaped the restore's timeout (`JobProgressTest`).

**Cost.** A stop after a recovery during an outage of a Kafka table's brokers takes one more try to open its reader.

**Open.** With a table on the dead server, the other streams still wait. Skipping its load was considered: the load also finds the table's rereads and lost changes, without which lookups may be wrong.
An `openReader` that hangs on all workers, instead of failing, is not deferred.

**Test.** `AddedPartitionTest.savesCheckpointsAfterARecoveryWhileNoReaderCanOpen`.

The first version also removed the Kafka table's own deferred opening, which `FencedBrokerInputTest` requires. That stays, so the two classes named `DeferredReader` overlap until the runtime's is tested with a Kafka table.
