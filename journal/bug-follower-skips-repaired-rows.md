# A follower skipped the rows that its job had published again

**Found by** an independent test of connectors.

**How it showed.** Kafka committed a commit record and aborted its rows in one partition, and the job repaired that. A follower made 15 of 30 rows late, or finished without them (`follower-skips-repaired-rows`).

**Cause.** A repair has no commit record, so its rows lie after the recorded position. The follower passed the aborted range, and applied the watermark.

**Fix.** The follower counts each commit's rows. If it has read fewer than the record says, `RowEndSearch` finds their committed end by the header `checkpoint`. It waits until that exists, or a later commit record does.

**Rejected.** Counting alone needs the count in the position, and waits forever after a start within a checkpoint or an accepted loss. Decoding each row's header would slow every row.

**Cost.** One search for each partition after a start within a checkpoint's rows. A follower waits for good if the rows of a final checkpoint are aborted and never repaired.

**Test.** `PartialAbortTest.followerReadsRepairedRowsBeforeTheirClock`.
