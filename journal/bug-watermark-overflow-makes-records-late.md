# The watermark wrapped around, and all records of a partition became late

**Found by** the independent test of state and the API.

**How it showed.** With an allowed delay of `Long.MAX_VALUE` and a first time before 1970, a job finished with no window and only late records.

**Cause.** `clock - allowedDelay` overflowed in `PartitionClock`. A negative delay, which `EventTime` accepted, could overflow in the other direction.

**Fix.** The subtraction saturates, as do the sum for a joining partition and the differences in `ClockGuard`. `EventTime` refuses a negative delay.

**Cost.** A job with a negative delay must change its clock function. A watermark that has wrapped and was saved stays.

**Test.** `PartitionClockTest.watermarkDoesNotWrapAround` and `refusesNegativeAllowedDelay`.
