# A routing trigger turned upserts into appends

**How it showed.** A table was partitioned by inheritance, with a `BEFORE INSERT` trigger that moves each row to a child. 20 keys had 160 rows, with exit code 0.

**Cause.** The trigger runs before `ON CONFLICT`, and a child has no primary key. A trigger that returns `OLD` or null, one that changes the key, and a rule `DO INSTEAD NOTHING` fail as silently.

| Option | Result |
| --- | --- |
| Refuse every trigger | Stops tables whose trigger fills another column, which work |
| Compare the statement's row count | Misses `RETURN OLD`, a changed key, and a stale row in a child |
| Read every batch back | A join for each batch, also on plain tables, where the statement cannot fail silently |
| Read back if the catalog shows a trigger, a rule or an inheriting table | Chosen. A plain table pays one catalog query for each batch of 4 MiB |

Key types and collations that merge keys were already refused. A deferred trigger runs after the check: `SET CONSTRAINTS ALL IMMEDIATE` would break deferred foreign keys between two streams.

**Tests.** `PostgresTableChangeTest`; nine of its cases failed before the fix.
