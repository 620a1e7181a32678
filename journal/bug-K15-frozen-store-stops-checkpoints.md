# With empty caches, a frozen store server stops checkpoints

**Found by** the developers, [on 200 workers](test-scale.md).

**How it showed.** One checkpoint waited for the whole freeze, four times out of four.

**Cause.** No single read waits for the freeze. With one of four MinIO servers frozen, in pairs and with the settings of `deploy/hosts`, Weir's client read 12 objects for 35 s, in two runs.
Each range read of the frozen pair took 2.0 to 3.4 s, none failed, and the other pair was not slowed. That delay is [MinIO's own](frozen-store.md).
The checkpoint waits for the sum of such reads over all records ahead of its barrier, which is [K16](bug-K16-late-readings-delay-alignment.md).

**Open.** The client has no faster way to those objects, so it needs the same fix as K16. Two earlier attempts did not reproduce it, with jobs that had little to read.

**Test.** The known issue `stores/frozen-store-stops-checkpoints`. A disk cache of 1 KiB stands for the empty disk.
