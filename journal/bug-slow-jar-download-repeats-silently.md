# A slow jar download was repeated without a message

**Found by** the independent test of [the memory budgets](bug-concurrent-upgrades-fill-leader-heap.md), which introduced it.

**How it showed.** On a link below 64 KiB/s, `weir upgrade` started the download of the job's jar again and again, with no output.

**Cause.** The leader ended each transfer for its rate. `LeaderClient` took that for a failover, and did not count the attempt's time against `--leader-timeout`.

**Fix.** The leader ends a slow download only while another request waits for memory. The command fails, and names the minimum rate, when one coordinator has truncated its download twice.

**Cost.** Two network faults within the body of one `GET` also fail the command.

**Test.** `JarDownloadTest.failsAfterSecondTruncatedDownload`. Only the finder's script covers the slow download that continues, since it takes over 30 s.
