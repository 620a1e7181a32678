# A worker logged no protocol version against a leader of 4bcc293

**Found by** the independent test of upgrades and tools.

**How it showed.** It reconnected silently.

**Cause.** That leader closes the connection without a frame.

**Fix.** After ten unanswered connections in a term, a process logs its own version and that possible cause.

**Cost.** A dead leader without a standby causes the warning too.

**Test.** `UnansweredWorkerTest`.
