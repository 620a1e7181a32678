# A changed function mixed two queries, or restarted a final total

**Found by** an independent test of defaults.

**How it showed.** After a raised filter, a change stream equalled neither query (`defaults/change-stream-upgrade-mixes-queries`). A shifted start selector of `groupUntil` replaced a total of 1,000 by 5 (`defaults/group-start-change-restarts-total`).

**Cause.** Saved results are not recomputed, and only types were compared.

**Fix.** The manifest names the jar. A new jar or parameter is refused for both unless `--functions-unchanged` is given. See [the rules](admission-of-saved-state.md).

**Cost.** Each upgrade of such a job needs the flag, and so does a start from a savepoint of an earlier release.

**Test.** `SavedStateAdmissionTest`.
