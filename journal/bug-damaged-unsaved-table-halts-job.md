# A damaged table that no checkpoint needed halted the job

**Found by** reading the code after [an earlier fix](bug-lost-compaction-output-halts-job.md).

**How it showed.** In the simulator, a task read a damaged table of its own spill without a local copy, and the job halted. A missing table already caused only a recovery.

**Cause.** `Failure` treated all damage as fatal.

**Fix.** If a task finds damage in an object that its own attempt has written, the job recovers, and the leader reports the object to all workers.
If the saved checkpoint needs the object, the next attempt repairs it or halts the job, because the object is then from an earlier epoch.

**Rejected.** The checkpoint in an object's name does not tell whether the saved one needs it: a compaction's names are reserved earlier.

**Cost.** One recovery before the halt for a saved table of the current attempt. A message has changed; no stored format has.

**Test.** `UnsavedTableTest`.
