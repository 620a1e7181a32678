# `weir lag` showed a false lag for an old job

Found by the independent test of long runs.

**How it showed.** With 302,400 commit records, the lag of a healthy job rose to 11 s after the command's start.

**Cause.** The command read `PREFIX.commits` from its first offset, and took the last record of each poll for the latest.

**Fix.** It starts 16 offsets before the end, and doubles that distance until it finds a commit record. `weir verify` still reads all commit records, because it checks each.

**Cost.** None.

**Test.** `LagMonitorTest.startsAtLastCommitAndCountsRecordsThatNoJobCanReadYet`.
