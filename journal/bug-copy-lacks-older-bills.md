# A copy of the meter job was complete without its older bills

**Found by** independent tests of defaults and of a utility's operations.

**How it showed.** A job with 90 days of readings was restored, and published two of four months with `"complete": true` (`defaults/restore-lacks-older-bills`). A copy of a finished job lacked even the previous month (`utility/finished-job-copy-lacks-previous-month`).

**Cause.** A period's totals expired with its windows, and the end of bounded input expired all of them.

**Fix.** The totals' time map never expires. Its stored form is unchanged, so a saved job keeps every total that it still has.

**State of an earlier release.** An independent test of the fix found two gaps. Nothing named the first complete period (`earlier-state-copy-lacks-bills`); the status now has the time up to which entries had expired, and the command prints that period. And a meter that had been silent since an expired period lost that bill at its next reading, because the time map drops a write to an expired time (`returning-meter-loses-saved-bill`); that one bill now has a time of its own. `MeterUpgradeTest` and `MeterFunctionTest` show both.

**Rejected.** A map state would have needed a migration for each key, and a silent meter's totals would have expired before it ran. The first version searched back through all 325 months since 1999, which exceeds what a read may look up without blocking. `TimeMapState.getMinTime` ends the search at the task's earliest entry, without a read.

**Cost.** One entry of about 20 bytes for each meter and month, for ever. A read of a meter, and the scan of saved keys, look up each of the job's months.

**Test.** `MeterImportTest.publishesImportedBillsOfEveryAge`. `weir verify` now requires every bill of a history, and every bill in a read.

An independent test of the operator's tools then found that most restores on a cluster omitted the notice (`restore-omits-expired-bills-notice`). The command waits while `expired_states` is null, but its JSON reader turned every null map into an empty one.
That field now stays null, and a command that gives up after 10 s says so. Test: `EarlierResponseTest.keepsExpiredStatesUnknown`.
