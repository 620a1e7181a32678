# A follower of a mirrored output read no row, and closed all windows

**Found by** an independent test that followed up reports.

**How it showed.** A job followed `north.first.counts?follow=north.first`. It took every watermark and read nothing (`reports/follower-of-mirror-skips-rows`). With the original names and other offsets, rows were late.

**Cause.** A topic that a commit record does not list counted as one without rows, and nothing compared the topic's id with the one in the record.

**Fix.** `FollowedOutputCheck` refuses a topic that the commit records do not list with its id. It runs with each check for added partitions until it has passed, so it also precedes the first saved watermark of a follower that started before any commit, or with an earlier release.

**Rejected.** Following a mirror by row counts or `checkpoint` headers would be a feature, and is wrong for a mirror that repeats records.

**Cost.** One read of the last commit record in each process, and for a removed stream of all records back to the last that lists it. The first version only sampled them, and an independent test showed a false halt after a rollback. A mirror that preserves offsets is refused too, because nothing shows that it does.

**Test.** `FollowerTest.refusesMirrorWithAnotherNameOrTopicId` and `acceptsRemovedStreamThatOnlyOneCommitLists`.
