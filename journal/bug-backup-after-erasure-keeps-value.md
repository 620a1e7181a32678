# A backup after an erasure had the erased value

**Found by** an independent test of defaults.

**How it showed.** `defaults/backup-after-erasure-keeps-value`: the value was in clear text in a backup that was taken 100 checkpoints later.

**Cause.** An erasure wrote tombstones, and a backup copies whole tables.

**Fix.** The erasure's own snapshot references no table with an entry of the key (`ErasureRewrites`). Each run that may have one is rewritten by itself, also in the neighbors that share it after a rescale. That happens in the background before the erasure; its snapshot adopts the results, and rewrites the few newer runs.

| Option | Why not |
| --- | --- |
| Rewrite all in the erasure's upload | Output would stop while up to 4 GB are rewritten. It remains as the fallback, so correctness does not depend on the preparation |
| Rewrite afterwards, as for a dropped state | Each root must then name the key, and savepoints and backups must wait |
| Merge the tombstones into the runs | A time map would become one run, which retention could not drop in parts |

A small table shares its object with others, so its bytes can outlive the erasure in the snapshot store. No checkpoint references them, and no backup copies them.

**Cost.** An erasure rewrites all state of one task, and doubles its size in the store meanwhile. Not measured at production size.

**Test.** `StoreModelTest.storesNoEntryOfErasedKeys` reads every stored entry, through crashes, spills and rescales; 500 seeds passed. `ErasureCostTest`.
