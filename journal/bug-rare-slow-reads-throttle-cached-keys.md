# Rare slow reads throttled the records of cached keys

**Found by** the independent test of eb4236f8, which caused it.

**How it showed.** One record in 3 million needed a read of 0.6 s. The job kept 20 to 26% of its rate, against 54% with 6e56040.

**Cause.** `PendingCredits` held a request for a single deferred record, and that delay shrank the send window.

**Fix.** A request behind at most 8 deferred records does not wait for them. In one run on a loaded machine, the job kept 51%.

**Cost.** A barrier may wait for that many more reads.

**Test.** `PendingCreditsTest.answersRequestBehindFewDeferredRecords`. `forgetsEarlierRate` required the wait for one record, and now has 9.
