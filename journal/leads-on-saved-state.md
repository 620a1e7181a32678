# Leads on starts from saved state

| Lead | Outcome |
| --- | --- |
| `ForkBaseline`'s fallback serves restores, imports and removed tables | [Fixed](bug-rollback-of-copy-loses-state.md) for all origins. By reading, a removed table is read again from its start, or refused |
| `SinkPreparer.isUnchanged` ignores an Iceberg catalog or warehouse | [Fixed](bug-changed-sink-skips-check.md) for all options; tested with PostgreSQL's `writers` |
| A lagging sink encodes staged strings as times | [Fixed](bug-changed-sink-skips-check.md) |
| `BacklogRepair` misreads a single sink's own row format | Disproved by reading: only a manifest in the engine's format has `predecessors`, and any other is refused |
| A changed retention of `deduplicateRecords` | [Fixed](bug-operator-setting-changes-in-upgrade.md) |
| A read decodes old state with a new schema | Reproduced, and [fixed](bug-read-decodes-dropped-function.md) |
| A repeated `weir run` removes a sink | [Fixed](bug-omitted-flag-resets-job.md) |
| An import of an export takes the default retention | [Fixed](bug-import-skips-upgrade-checks.md) |
| The selectors of windows and joins | [Disproved by reading](admission-of-saved-state.md#wrong-guesses) |
