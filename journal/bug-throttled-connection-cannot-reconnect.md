# A connection that closed while a quota throttled it failed each request

**Found by** the independent test of the quota fix.

**How it showed.** With a throttle time above 25 s, one closed connection gave "Cannot reach Kafka", and the checkpoint was written twice. The rows were exact.

**Cause.** The client does not connect while it is throttled, but took the state of the closed connection as the result of a new attempt.

**Fix.** Requests stay queued until the throttle time ends.

**Cost.** A failed broker is noticed after the throttle time, unless its cluster fences it.

**Test.** `ThrottledRequestTest.keepsRequestUntilThrottledConnectionCanBeReopened`.
