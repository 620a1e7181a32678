# A refusing S3 endpoint confirmed its own refusal

Found by the independent test of the store fixes.

**How it showed.** One of two endpoints answered a single 503, and then the other answered only 403. The job saved nothing, and `weir submit` failed at once.

**Cause.** The router preferred the refusing endpoint to the excluded one, and any second refusal counted as agreement. A refusal of a request's last or only attempt needed no agreement at all.

**Fix.** The attempt after a refusal, and its hedges, go to another endpoint, even an excluded one. A refusal stands only if two different endpoints give it. The first refusal always permits one more attempt, because a refused request has no effect.

**Cost.** While all other endpoints are down, a true refusal is retried like an outage.

**Test.** `S3RequesterTest.requiresExcludedEndpointToConfirmRefusal` and `movesRefusedSingleAttemptRequestToOtherEndpoint`.
