# A planned switch brought deleted timers back

**Found by** an independent test of the data path.

**How it showed.** `datapath/switch-revives-deleted-timer`: 1,000 deleted timers fired after an upgrade.

**Cause.** When the last timers were loaded, the tombstones of the time beyond the horizon stayed in the table, and nothing swept a table without a horizon. The next store inherited the rows, and took each for a timer. `RetirementScan` could also make such a row dirty, so that it hid a later timer after an eviction.

**Fix.** The last load removes every tombstone, and logs those that no snapshot has. A table without a horizon has none, which all other code assumed already.

**Cost.** One pass over the timers at that load.

**Test.** `DeletedTimerTest`, with the tombstones unsaved, frozen, uploading and saved.
