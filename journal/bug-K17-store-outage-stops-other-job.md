# One job's reads through a store outage stopped another job

- **Found by:** earlier measurements; the independent test of recovery showed it on real processes.
- **How it showed:** While S3 answered 503 for one job's objects, a second job on the worker published nothing for 46 s.
- **Cause:** A read without a prefetch, or a spill, retries on the task's thread, and all jobs share a fixed number of those.
- **Fix:** When a task thread sleeps before a retry, a new thread takes its position in `StickyThreadPool`, and the old one ends after its action.
  The second job's longest pause is now 1 s.
- **Cost:** Up to one further thread for each waiting task. When the outage ends, they finish their steps beside the pool's threads.
  A request that hangs still holds its thread until it first fails.
- **Test:** `TaskThreadTest`.
