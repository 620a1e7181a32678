# A healthy job "can fire no timer"

**Found by** the independent test of the dashboard.

**How it showed.** New jobs and jobs without event time had that message.

**Cause.** It was inferred from a saved checkpoint without a watermark, which is normal for both.

**Fix.** The message is removed. The watermark still reads "none", and a partition that holds others back is still named.

**Cost.** None.

**Test.** `HeldWatermarkTest.reportsJobWithoutEventTimeAsHealthy`.
