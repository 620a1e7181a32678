# A half-open connection stopped a PostgreSQL sink for 100 s

**Found by** an independent test of the sinks, as a lead that showed twice.

**Cause.** [`CallWatchdog`](bug-postgres-slow-statement-livelock.md) asked the server only every 50 s, and needed two equal answers. New connections worked, so no probe could help.

**Fix.** It asks every 10 s. Two answers that the backend is idle or gone end the call, because the server does not have it at all. Other waits keep their 100 s: a slow link may deliver no complete row of a `COPY` for long.

A reading of the fix found that it took the first backend with the connection's name, which behind a pooler may be an idle one beside a slow `COPY`. All must now be idle (`ignoresIdleBackendsWithTheSameNameDuringAWait`).

**Cost.** A second connection every 10 s during a long call. A call that waits over 20 s in a pooler's queue is repeated.

**Test.** `PostgresConnectionTest.endsCallThatBackendHasNotReceivedBeforeTwoIntervals`.
