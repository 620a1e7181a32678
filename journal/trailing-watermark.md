# The job watermark trails after a jump

**Problem.** When a partition returned after 72 h of silence, one checkpoint closed 288 windows of every meter. With 117,200 meters and a transaction timeout of 1 s,
its 25.6 million rows were written and aborted 42 times in 135 s. For 30 million meters, the default of 15 minutes was calculated to fail from 25 h of silence.

All tasks must end a checkpoint at one watermark, and they fire timers before its barrier. So the limit must be known when the previous barrier passes.

| Option | Why not |
| --- | --- |
| At most 15 minutes in each checkpoint | A year of a small fleet needs 35,000 checkpoints, and so does an empty gap |
| Stop when the staged output is full, and agree on the highest position | Needs a further round trip in each checkpoint |
| Limit by the time of the task's Nth timer | Needs a scan of timers that may be remote, and a timer that registers its successor hides the rest |
| Limit the sources' watermarks | A source task does not know the job watermark, from which the 15 minutes count |
| Count the records ahead of each function's watermark | Chosen |

Tasks count records by the 15 minutes that hold their watermark, and the manifest keeps the sums. A checkpoint may pass 250,000 of them, plus twice
what the last one added, and always 15 minutes. Small jobs, and replays within the drift limit, therefore never trail. A trailing task requests the next checkpoint at once.

Each limit is 1 ms before the end of a step with records, so a window is normally open while the watermark trails. A margin in which a task skips to its input's watermark was rejected:
the limit would not be monotonic, and tasks could end at different watermarks.

**Limits.** Records only estimate timers. Held duplicates cause trailing with no open window, and timers far after their records are not limited.
Records that a manifest before version 6 holds are not counted. For those cases the Kafka sink halts the job after three writes of one checkpoint that outlasted the
transaction timeout (`TransactionTimeoutGuard`). An outage ends a write after about 30 s, so it counts only under a shorter timeout.
