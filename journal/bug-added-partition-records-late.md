# The first records of an added partition were late

**Found by** an independent test of default settings.

**How it showed.** A topic got a partition whose 25 minutes of readings were written before those of the old one. They became 40 late revisions, and an alarm was lost (`defaults/added-partition-records-late`).

**Cause.** A checkpoint could save a watermark that had advanced up to 7 s after the last check for added partitions. In a backlog, that is hours of event time. The advance of an idle partition needed no check at all.

**Fix.** Each worker reports when its sources have sent the barrier. The leader then has one worker check, beside the alignment and the upload, and saves the checkpoint only after a check that began after the last advance.

**Rejected.** A check that starts with the trigger misses what a slow worker reads before its barrier. One that starts with the acknowledgements adds a round trip to every checkpoint.

**Cost.** One small message from each worker, and one `discoverPartitions`, for each checkpoint that advances a watermark. What was read in the last interval before an outage of the source is published only after it.
If a command or another stream waits behind it, the job recovers from the saved checkpoint after 5 s, and the next one needs no check.
An independent test of this fix found that the first version recovered only for commands, and that a Kafka table then blocked the restore; its reader now opens in the background (`DeferredReader`).
A custom source whose `openReader` needs its server still blocks that restore, and a table on the failed server holds all streams back. Saving the checkpoint after a timeout would avoid both, and bring the late records back.
A custom source whose discovery takes longer than the upload delays each checkpoint.
With one worker and one local broker on a busy machine, the median time from the acknowledgement to the save was 13, 13 and 11 ms in three runs of 85 checkpoints, and 10, 13 and 10 ms with 0b59c3e9. It was not measured on many workers.

**Test.** `AddedPartitionTest`, whose bound was 7 s of records and is now none, `stopsWhileTheLastCheckpointWaitsForAnUnreachableSource` and `publishesOneSourceWhileAnotherIsUnreachable`. Two of its tests expected the publication of records that no check had followed; they now let one follow.
