# A slow table never got its checkpoint

Found by the independent test of the outputs.

**How it showed.** A `COPY` that needed 140 s was ended after 120 s and begun again, without end.

**Cause.** The driver's socket timeout cannot tell a slow statement from a silent server.

**Fix.** `CallWatchdog` replaces that timeout for every call, the commit included. Every 50 s it asks `pg_stat_activity` on a second connection what the backend does. It ends the call only if two successive answers show the same wait and the same number of copied bytes, and the failure names that wait.

**Rejected.** Halving the batch after a timeout: it does not help a commit that runs deferred constraints for the whole checkpoint.

**Cost.** A virtual thread for each call, and a second connection during calls above 50 s. If the server refuses that connection, a call still ends after 100 s. A backend that runs forever is never ended; a new session could not take its lock either.

**Test.** `PostgresConnectionTest.waitsForStatementOnWhichServerWorks`.
