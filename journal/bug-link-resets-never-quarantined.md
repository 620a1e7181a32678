# A link that broke under load never excluded a worker

**Found by** the independent test of recovery.

**How it showed.** Connections that were closed after 500 kB caused 20 epochs in 60 s, with no quarantine.

**Cause.** Every save cleared the broken links, and every recovery saves a small checkpoint at once.

**Fix.** A broken link is forgotten after five minutes, or when the loss of a worker explains it.

**Cost.** Two unrelated breaks within five minutes now exclude a worker for five minutes, if enough others remain.

**Test.** `JobProgressTest.excludesWorkerWhoseLinkBreaksBetweenCheckpoints`; `RestartPolicyTest`.
