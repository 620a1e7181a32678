# Combining the clock advances of a backlog took minutes

**Found by** an independent test at the limits: `limits/combined-advances-stall-sink`.

**How it showed.** A job with 2,000 partitions that often became idle had a backlog of 550 checkpoints. The returned sink's transaction had not begun after 90 s.

**Cause.** Each added checkpoint rebuilt the map of all earlier advances, with keys whose hashes collide. Nothing limited their number, so the commit record would also have exceeded Kafka's `max.message.bytes`.

**Fix.** `CommitEvents` adds each advance once. A range ends before its advances and erasures exceed 512 KiB, unless the next checkpoint adds none at a new offset. A range that is already fixed is not limited, because an earlier release may have recorded it.

**Result.** The case's backlog of 533 checkpoints ended within 10 s.

**Cost.** Such a backlog takes a commit for every 8,000 advances, in any kind of sink.

**Test.** `CommitEventsTest`.
