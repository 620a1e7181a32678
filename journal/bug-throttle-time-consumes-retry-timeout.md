# A connection that closed late in a throttle time failed the publication

**Found by** the independent test of the connector fixes.

**How it showed.** After 27 s of throttling, the first failure got no retry. The checkpoint was written again, in 163 s instead of 66 s. The rows were exact.

**Cause.** The whole first attempt counted against the retry timeout of 25 s.

**Fix.** The first attempt counts for at most the request timeout of 10 s.

**Cost.** A first attempt that waits for several timeouts delays the failure by the excess.

**Test.** `RetryTimeoutTest`.
