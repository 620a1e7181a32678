# A running job whose OAuth client was refused never halted

**Found by** the second independent test of Kafka input.

**How it showed.** The token endpoint answered 401 for 70 s. The job read nothing, reported only `invalid_token`, and ignored a corrected secret.

**Cause.** The library shares one login among clients, and only logs a failure to refresh its token.

**Fix.** When a broker refuses a token, the client [loads changed credentials](bug-renewed-kafka-certificate-halts-job.md), or else tries a separate login. Status 400, 401 or 403 halts the job, and any other failure is named in the outage.

**Cost.** While tokens are refused, each client asks the endpoint at most every 5 s.

**Test.** `KafkaOAuthTest.haltsRunningReadersWhenTheEndpointRefusesTheClient`.
