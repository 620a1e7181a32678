# A restore of PostgreSQL under a running job left a gap

**Found by** the independent test of the connectors.

**How it showed.** The rows and `weir_progress` were rewound to an earlier checkpoint while the connection stayed open. The job continued, and the checkpoints in between were missing.

**Cause.** The last commit was read only when a session opened. A transaction checked the row's `session_id`, which the restored row still had.

**Fix.** The update of `weir_progress` also requires the session's last commit record. Otherwise the session is replaced, and the engine compares the output with its state, as after any failed publication. It halts if the output lacks a checkpoint that the state has recorded as published.

**Cost.** Each transaction sends the previous commit record too, in the same statement.

**Test.** `PostgresSinkTest.refusesCommitAfterRestoreUnderOpenSession`.
