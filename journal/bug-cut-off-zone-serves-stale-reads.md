# A worker that was cut off with the old leader answered reads from an old checkpoint

**Found by** an independent check of recorded histories.

**How it showed.** 49 s into the cut of a zone, its worker returned checkpoint 6 with an erased key's state, while checkpoint 50 was published (`record/cut-off-zone-serves-stale-reads`).

**Cause.** The old leader confirmed each renewal of the worker's subscription from memory, so the worker's limit of 10 s never elapsed.

**Fix.** A leader answers a renewal only if ZooKeeper has named its term within 3 s.

**Rejected.** `Leader.mayBeReplaced` would keep reads going through an outage of ZooKeeper, but it is a guess: it misses a takeover by processes that were never connected, or were lost before the last confirmation.

**Cost.** Reads end 13 s into an outage of ZooKeeper, which a leader cannot tell from a cut.

**Test.** `StateReadTest.workerThatIsCutOffWithTheLeaderStopsAnswering`.
