# An import completed with the rows from before a correction

**Found by** an independent test of backups and imports.

**How it showed.** One shard's file was corrected and read again while another shard was building. All commands succeeded, and the job billed the old value (`backup/import-ignores-correction`).

**Cause.** A build loaded the shards' rows once, and stored its manifest without looking again.

**Fix.** A build announces its manifest, and then checks that the rows are current. A read deletes its earlier rows, and then looks for an announcement. So one of them is refused. A check alone would leave a window before the manifest's upload, and the store has no compare-and-swap.

**Cost.** One object and three listings for each import. If a build is killed after its announcement while a read starts, the import needs another name.

**Test.** Two tests of `ShardedImportTest`.
