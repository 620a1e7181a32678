# A slow `discoverPartitions` delays output (open)

**Found by** the independent test of recent fixes.

**How it showed.** With calls of 8 s, a custom source had 4 publications in 35 s, with gaps of 8.5 s. `6e56040` had 69.

**Cause.** Since `3bcf3d74`, a save needs a check that was requested at most 7 s before the watermark's last advance. Checks start every 5 s.

**Not fixed.** Two designs were rejected without an implementation. Extending a check's validity by the duration of the call would also extend it when a fault slows the call,
so on-time records of an added partition would be late again. Overlapping calls would multiply the load on a slow server, and require `discoverPartitions` to be thread-safe.
A source could declare that its partitions are fixed, which needs an addition to the API.

**Test.** `system-tests/known-issues/stores/slow-partition-discovery-delays-output`, which is expected to fail.
