# After the relocation of an unread source, the lag grew without limit

**Found by** the independent test of the operator's tools. No release had it.

**How it showed.** An upgrade moved an unread Kafka source from offset 100 of one topic to an empty topic. All rows were published, but the lag counted from the job's start, also after a restart, and the job was `degraded`.

**Cause.** The lag's timelines are named by source and partition, and ignored lower offsets. Since [such a source may change](bug-added-source-cannot-be-corrected.md), the name can denote another input.

**Fix.** Lower offsets override a timeline. A later, lower end limits all of its points, which also corrects a stored timeline, and a lower published offset discards it. A comparison of start offsets would not do: both locations may start at 0.

**Cost.** Until the job has published the records that the new location had at the change, they may count from the time of the old location's records. A source that reports no ends, in place of a Kafka topic with unread records, reads too high a lag until it ends or passes that topic's end.

**Tests.** `LagTrackerTest.forgetsRecordsBeyondALowerEnd` and `forgetsTheOffsetsOfARelocatedSourceThatReportsNoEnds`.
