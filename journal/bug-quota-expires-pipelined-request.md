# A producer quota failed the direct writer's transaction

**Found by** the independent test of Kafka timeouts.

**How it showed.** With `producer_byte_rate=20000` and a checkpoint of 8 MB, the publication failed with "Cannot reach Kafka" although the broker was healthy.

**Cause.** The [timeout that replaced the library's](bug-reader-slow-link-livelock.md) excluded the throttle time only for unsent requests. A broker reads nothing from a throttled connection, so the second request in flight expired.

**Fix.** A response restarts the timeouts of all requests of its connection at the end of its throttle time.

**Cost.** A broker that fails while it throttles is noticed after the throttle time, unless its cluster fences it.

**Test.** `ThrottledRequestTest`.
