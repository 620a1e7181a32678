# A column that was retyped under a running job got wrong values

Found by the independent test of the outputs.

**How it showed.** After `ALTER cents TYPE double precision`, 1314 was stored as 6.49e-321. After a change to `numeric(12,2)`, values were rounded. The job finished normally.

**Cause.** The tables were checked only when a session opened, and binary `COPY` carries no types.

**Fix.** Each transaction locks the tables that it writes in `ROW EXCLUSIVE` mode, and then checks their columns, primary key and key collations. It also reads the key's name again, so a key that was replaced by another of the same name halts the job, and one that was rebuilt under another name no longer does.

**Rejected.** Locking every table: `CREATE INDEX` on an idle table would then hold up all output.

**Cost.** Two more statements for each written append table and five for each upsert table, in each checkpoint. They overlap the save of the checkpoint. `LOCK TABLE` needs `INSERT` on the table, not only on its columns.

**Test.** `PostgresTableChangeTest`: `haltsBeforeCommitIntoChangedTable`, `blocksChangeBetweenCheckAndWrite` and `continuesAfterPrimaryKeyIsRebuiltUnderAnotherName`.
