# A paused test server answered one more request

Found by a full test run at a load average of 80.

**How it showed.** `ServersTest.pausedMinioAnswersOnlyAfterResume` got an answer.

**Cause.** `kill` returns before SIGSTOP is delivered, and the other threads run until one of them handles it.

**Fix.** `ServerProcess.pause` waits until each process has stopped. The test is unchanged.

**Cost.** None.
