# A window's combiner did not count its keys

**Found by** the independent test of state and the API.

**How it showed.** One call emitted 90,000 records with distinct keys of 2,000 bytes into a window. A heap of 128 MiB ran out at every start.

**Cause.** The size of a combiner's table was sampled with the shuffle's record codec, which for a pane leaves the key out. The objects and slots of the table were not counted either.

**Fix.** The sample includes the key. A table has only as many slots as fit into its share, at 72 bytes for each slot with its part of a group's objects.

**Cost.** With a small share, a combiner flushes sooner and merges less; not measured.

**Test.** `TaskBudgetTest.countsKeysOfWindow`.
