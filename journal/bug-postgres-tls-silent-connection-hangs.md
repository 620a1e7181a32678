# With TLS, a silent connection stopped the output indefinitely

Found by the independent test of the outputs.

**How it showed.** The job never reconnected after a proxy stopped reading during a `COPY`. Every `CompletableFuture` timeout of the process stopped too.

**Cause.** The timeout closed the TLS socket, which waits for the blocked writer, and did so on the shared scheduler thread.

**Fix.** `SocketCapture` keeps the TCP socket, and `CallWatchdog` closes that one on a thread of its own.

**Rejected.** Closing the TLS socket on another thread: that frees the scheduler, but not the blocked call.

**Cost.** None.

**Test.** `PostgresConnectionTest.endsCallOnSilentConnection`, for a blocked write and a blocked read.
