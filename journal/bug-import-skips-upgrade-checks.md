# An imported export skipped the checks of an upgrade

**Found by** an independent test of backups.

**How it showed.** An added aggregate of a change stream started empty (`backup/import-skips-change-stream-check`).

**Cause.** The import wrote the new version's shape after checks of its own, so the submission saw no change.

**Fix.** The import runs `RestorePlanner` against the exported shape, and its own check is deleted. An omitted parameter, such as the retention, is refused there too.

**Cost.** None.

**Test.** `SavedStateAdmissionTest`, with `Start.IMPORT`.
