# The documented PostgreSQL privileges were not sufficient

**Found by** the independent test of the connectors.

**How it showed.** A role with the documented `INSERT` on another role's table halted with `permission denied`.

**Cause.** The manual omitted `SELECT`, `UPDATE` for upserts, and `USAGE` on the schema.

**Fix.** The manual lists them. The sink needs `SELECT` to refuse a table that already has rows, and for `ON CONFLICT DO UPDATE`.

**Cost.** None.

**Test.** `PostgresSinkTest.publishesWithDocumentedTablePrivileges` grants the table privileges that the manual lists.
