# One other timer kept an endless timer chain from being halted

**Found by** the independent test of state and the API.

**How it showed.** A periodic timer had no end condition. If a record also registered a timer at `Long.MAX_VALUE`, or the timer registered a timeout before its successor, the job ran at full CPU without end.

**Cause.** The far timer exempted all earlier ones. The guard also followed only a timer's first registration, which for the timeout ended at once. A timer that registered its own timestamp was exempt too.

**Fix.** The guard counts, for some keys, all timers that register another, and restarts a count only when time advances within the input. It adds the key of the 1st, 2nd, 4th and so on of those timers,
so it holds at most 63 keys and always reaches an endless one. A timer after the year 3000, and a watermark of `Long.MAX_VALUE`, exempt nothing.

**Cost.** Several finite chains of one key now add up to the limit. With N endless keys the halt still comes only after N million timers.

**Test.** `TimerTest.haltsEndlessChainBesideOtherTimers`.
