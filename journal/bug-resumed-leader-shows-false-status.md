# A resumed leader showed a false status as current

**Found by** the independent test of the dashboard.

**How it showed.** After SIGSTOP and SIGCONT, its page showed 0 workers.

**Cause.** [The confirmation of the term](bug-replaced-leader-confirms-cancel.md) left two gaps: requests that preceded the loss of the workers, and a poll from before the pause.

**Fix.** After a pause of over 1 s, the status waits for a poll that began later.

**Cost.** Such a request waits for up to 2 s.

**Test.** `StatusTest.resumedLeaderNeverAnswersAsLeader`.
