# With `track_activities=off`, a statement above 100 s was ended and repeated

Found by the independent test of the output fixes.

**How it showed.** A `COPY` that needed 104 s was ended with "the connection is silent", and no row was published.

**Cause.** The stall check took every state but `active` for silence, and an untracked backend has the state `disabled`.

**Fix.** Only an idle state or a wait for the client counts as silence. The server reports wait events for untracked backends too.

**Cost.** None.

**Test.** `PostgresConnectionTest.waitsForStatementWithoutActivityTracking`. `endsCallOnSilentConnection` shows that silence is still detected without tracking.
