# Each task kept buffers of its largest value

- **Found by:** the independent test of state.
- **How it showed:** A job with 64 tasks that stored one value of 4 MB at a time filled a heap of 256 MiB.
- **Cause:** The encoding buffers of value, map and time map state, and those of cold lookups, never shrank. All tasks also uploaded and restored their large values at the same time.
- **Fix:** A buffer above 16 KiB is dropped after its use (`ValueBuffers`). Uploads and scans of values above 64 KiB take permits for their copies (`LargeValueLimit`);
  each kind has half the limit of the snapshot buffers, and a value above that runs alone.
- **Cost:** A value above 16 KiB allocates its buffer for each write. Snapshots with very large values are uploaded one after another.
  The permits belong to the process, so a scan of such a value that waits through a store outage can delay those of other jobs.
- **Test:** `ProcessMemoryTest.writesUploadsRestoresAndReadsLargeValuesInManyTasks`.
