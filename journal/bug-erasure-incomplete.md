# An erasure was confirmed although it could not be complete

**Found by** independent tests of defaults, of operators and of backups.

**How it showed.** 
- `defaults/erasure-keeps-upsert-row`: a function without `processErasure` kept its row.
- `operators/erased-key-keeps-distinct-values`: the values of a distinct count stayed under other keys.
- `backup/erase-keeps-state-with-table-prefix`: a state named `table:total` stayed.
- `backup/erase-precedes-sorted-input`: a record that waited in `sortByTime` brought the key back.

**Cause.** `KeyErasure` refused two known kinds of function, and accepted all others. A table's state was recognized by its name alone.

**Fix.** An erasure is refused unless the function holds all of the key's state, overrides `processErasure` if an upsert stream follows it, and follows no other keyed function. `--allow-earlier-input` accepts that last risk for one command. Waiting for the earlier function's timers was rejected, because idle input never fires them; so was erasing there too, because its key may be another one. A table's state is recognized by its schema.

An erased key of `deduplicateRecords` let a repeated record pass. As in the meter job, the key and the end of its retention now stay until that has passed.

**Cost.** Some erasures need the flag, or an upgrade.

**Test.** `CompleteErasureTest`, for each kind of operator.
