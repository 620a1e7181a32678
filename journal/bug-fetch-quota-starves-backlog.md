# Under a shared fetch quota, a backlog was never read

**Found by** an independent test of Kafka input.

**How it showed.** With a quota of 50 kB/s, of which another consumer used a fifth, the job read nothing (`kafka/fetch-quota-starves-backlog`).

**Cause.** A broker caps a fetch at the quota's whole window, and sends no record if the response exceeds what is left of it. Each fetch of a backlog asked for more.

**Fix.** Each throttled response quarters the next fetch, down to 1 KiB, and each served one doubles it. The consumer reader quarters `fetch.max.bytes` with each stall.

**Cost.** None without a quota. A batch that exceeds the rest of the window still waits for it.

**Test.** `BrokerFetchStateTest.shrinksThrottledFetchesUntilOneIsServed`. The script then read a quarter of 35 s of the quota within 20 s.
