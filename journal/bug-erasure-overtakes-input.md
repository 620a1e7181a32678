# An erasure overtook earlier input, or a table's load

**Found by** independent tests of backups, of operators, and of a record of requests under faults.

**How it showed.** 
- `record/erasure-trusts-fenced-broker`: the end offset came from a fenced broker.
- `backup/erase-precedes-halted-file`: a halted file counted as caught up.
- `operators/erasure-during-table-load-halts`: `processErasure` read a table that was still loading, and the job halted.

**Cause.** `ErasureGate` guessed from the age of the ends in heartbeats, and from the readers' caught-up flag.

**Fix.** The gate takes ends from a confirmed look-up after the command (`Source.fetchEndOffsets`), and begins after the last checkpoint that loads tables. A bounded source without ends must be finished, and an endless one needs `--allow-earlier-input`. The clock arithmetic is gone.

An erasure is now three steps, each one checkpoint that any worker can have repeated: catch up, prepare, apply. A refusal comes in the first.

**Cost.** Two more checkpoints for each erasure.

**Test.** `CompleteErasureTest`, `ErasureGateTest`, `ErasureTest`.
