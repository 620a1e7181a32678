# A job of 6e56040 opened one reader after another before it recovered

**Found by** the independent test of [the search for first records in a recovery](bug-restarted-old-job-trusts-stray-record.md).

**How it showed.** With 500 short partitions and `--kafka-reader consumer`, the first start after the upgrade had not published after 80 s.

**Cause.** `FirstRecordSearch` opened a reader for each partition, and waited for its fetch.

**Fix.** One reader serves up to 256 partitions, which are read in turns.

**An attempt that failed.** Finishing one partition after another with a shared reader still took over 50 s for 250. A reader that lacks memory fetches a partition only when that is read.

**Cost.** With 250 partitions, the consumer reader and a load average near 100, a recovery took 30 s with the search and 23 s without it.

**Test.** `JobPreparerTest.readsAllOldPartitionsWithOneReader`.
