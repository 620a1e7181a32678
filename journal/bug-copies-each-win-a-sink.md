# Two copies of a job each won a sink

**Found by** an independent test of the defaults.

**How it showed.** `defaults/two-copies-each-win-a-sink`: each ran while another sink was down, and both then halted for good.

**Cause.** Each sink decided between the copies by itself.

**Fix.** After a [cold start](cold-starts.md), the other sinks wait until the first has a new checkpoint.

**Cost.** While the first sink is down after such a start, no sink gets rows. A failover is not affected.

**Test.** `ColdStartTest`: `onlyOneOfTwoCopiesPublishesAlthoughEachReachesAnotherSink`, `secondSinkContinuesThroughAFailoverWhileTheFirstIsDown`.
