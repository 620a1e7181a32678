# A new leader counted refused stale writes again

**Found by** the independent check of the promises.

**How it showed.** The counter rose at a failover without a new refusal.

**Cause.** Workers reported their totals since their start.

**Fix.** A worker subtracts what it has reported in earlier terms.

**Cost.** A heartbeat that a dying leader does not read is not repeated.

**Test.** `StatusTest.newLeaderCountsNoEarlierStaleWrite`.
