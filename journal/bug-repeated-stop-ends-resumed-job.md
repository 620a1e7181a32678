# A repeated stop or cancel ended a job that was resumed in between

**Found by** a search for the cause of [the repetition that undid a later command](bug-repeated-request-reverts-later-command.md) in other requests.

**How it showed.** The reply to `weir stop` or `weir cancel` was lost, and `weir resume` succeeded before the repetition. All commands succeeded, and the job was not running.

**Cause.** These two requests had no request id.

**Fix.** Both have an id, which is written together with the goal. A stop's id is stored with its savepoint, which a repetition returns once it is published. Until then, a repetition is handled as a new stop.

**Cost.** A cancel of an inactive job now writes the record. The ids share the limit of 64.

**Test.** `RequestIdRoutesTest`, and in the simulator `RequestIdTest.ignoresRepeatedStopOrCancelAfterResume` and `answersRepeatedStopOnlyAfterPublication`. The finder's script passed on real processes.
