# A backward step of the leader's clock hid the backlog

**Found by** the independent test of the operator's tools.

**How it showed.** After a step of one hour, a Kafka backlog of 20 s showed as a lag of 0.4 s.

**Cause.** The lag's clock followed the wall clock, and its timelines ignore a point before their last.

**Fix.** `LagTracker` compares the wall clock with the monotonic one, and adds a backward step to its skew. A forward step still adds to the lag of earlier input, because it cannot be told from a suspended machine.

**Cost.** None.

**Test.** `LagTrackerTest.countsBacklogAfterTheLeadersClockIsSetBack`.
