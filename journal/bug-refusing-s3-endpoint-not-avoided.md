# One S3 endpoint that refused everything was not avoided

Found by the independent test of the stores and security.

**How it showed.** With one of two endpoints answering a plain 404, every `weir resume` failed, and a worker could not start.

**Cause.** Every 4xx counted as the store's answer, and as a sign of health.

**Fix.** A response without an S3 error code and request id is a failure of its endpoint. With several endpoints, a real refusal stands only if a second one agrees; otherwise the first is avoided.

**Cost.** A true refusal takes two requests. A proxy's plain 403 is retried like an outage.

**Test.** `S3RequesterTest.avoidsEndpointThatAloneRefuses`.
