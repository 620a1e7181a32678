# A repeated stop or cancel ends a job that was resumed in between

**Open.**

**Found by** a search for the cause of [the repetition that undid a later command](bug-repeated-request-reverts-later-command.md) in other requests.

**How it shows.** The reply to `weir stop` or `weir cancel` is lost, and `weir resume` succeeds before the repetition. All commands succeed, and the job is not running. Another resume continues it.

**Cause.** These two requests have no request id.

**Fix to try.** None was attempted. Write the id together with the goal, in `JobController.endJob` and `completeSave`. The id of a stop must be stored with its savepoint, which the repetition returns.

**Test.** `system-tests/known-issues/stores/repeated-stop-ends-resumed-job`, which is expected to fail.
