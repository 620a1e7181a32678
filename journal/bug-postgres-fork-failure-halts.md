# A server that briefly could not fork halted a job that uses TLS

Found by the independent test of the outputs.

**How it showed.** The job halted with "08004: The server does not support SSL" while the server was out of processes.

**Cause.** The driver reports every refusal of its TLS request with that state and text, and every 08004 counted as permanent.

**Fix.** That refusal is retried, and its message names both causes. The other causes of 08004, such as a missing password, still halt.

**Cost.** A running job whose server has really lost its TLS support waits instead of halting.

**Test.** `PostgresConnectionTest`: `retriesErrorResponseToTlsRequest` and `haltsOnEmptyPassword`.
