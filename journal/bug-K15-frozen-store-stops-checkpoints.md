# With empty caches, a frozen store server stops checkpoints

**Found by** the developers, [on 200 workers](test-scale.md).

**How it showed.** One checkpoint waited for the whole freeze, four times out of four.

**Cause.** No single read waits for the freeze. With one of four MinIO servers frozen, in pairs and with the settings of `deploy/hosts`, Weir's client read 12 objects for 35 s, in two runs.
Each range read of the frozen pair took 2.0 to 3.4 s, none failed, and the other pair was not slowed. That delay is [MinIO's own](frozen-store.md).
The checkpoint waits for the sum of such reads over all records ahead of its barrier, which is [K16](bug-K16-late-readings-delay-alignment.md).

**Open.** The fix of K16 shortens the wait. The first checkpoint now aligns in 9 to 12 s, and later ones in up to 6 s. What remains is the depth of one lookup:
it reads several table indexes and then a block in sequence, each in 3 s, and the first in 6 s. No limit on queued records can shorten that.
Parallel lookups also repeat a read: 181 slow reads were of at most five indexes.

**Tried.** A prefetch now reads the indexes of all runs in parallel, each once, and a [small table](bug-worker-returns-late-with-slow-store.md) takes one request. So a prefetch has two rounds of index reads, whatever the number of runs (`RecordPrefetchTest`).
That did not help here. The test failed three of three runs, and the simulator's burst of `UncachedStateTest` at 3 s a read had the same longest checkpoint before and after: 24 and 27 s in two seeds.

**A second cause.** The depth of a lookup was the wrong guess. In one run a checkpoint waited over 160 s. Thread dumps of another first showed many block reads in parallel, and then, five times in 35 s, the task thread itself in a read of `HotTree.loadRow`.
So prefetched rows were missing when their records were processed, and were read again in sequence: `ColdReader` discarded each row whose read a snapshot had overlapped.

**Fix.** A loaded row is stale only if its key has changed since and that change has been evicted. `EvictedChanges` keeps the latest snapshot of the evicted rows for each of 512 hash slots, so the proof needs no index.
A trace of the case then showed no read on a task thread. The cost is 2 KiB for a store that evicts, and one hash for each evicted row that it has written. `RecordPrefetchTest.keepsLoadedRowsAcrossSnapshots` shows it.

**What stands in the way.** In that trace the first checkpoint took 10 s: the send window of the healthy store had admitted over 400 reads, of which 192 run at once, as with [a slowed channel](bug-slowed-channel-stretches-checkpoints.md).
Each later one reads the indexes of the new tables, and then blocks. Even with cached indexes, four checkpoints would take 12 s, and the first one more. Untried: caching the index when a table is written.

**Test.** The known issue `stores/frozen-store-stops-checkpoints`. A disk cache of 1 KiB stands for the empty disk.
It required two checkpoints in 15 s, which passed in three of seven runs. It now requires four.
In four runs each, the fourth came after more than 20 s with the frozen server, and after 7.1 to 8.3 s without it.
One of eight further runs still passed, perhaps because the other pair had the state. So the test now freezes a server of each pair in turn. It failed eight of eight runs, and its control passed four of four.
