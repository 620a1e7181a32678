# An erasure did not list the copies in progress

**Found by** independent tests of backups, and of a record of requests under faults.

**How it showed.** `backup/erase-omits-running-backup`, `record/erasure-omits-copies-in-progress`: a backup and a savepoint with the key were confirmed after an erasure that had listed none.

**Cause.** `JobErasures` read only the record and the complete backups, and of other jobs only those that share a savepoint.

**Fix.** It adds the pending copies of `RetainedCheckpoints`, which it reads before it lists the targets, and every job of the cluster that descends from earlier state.

A later independent test of this fix found three more omissions: the fork of a deleted fork, a job that was restored from a backup, and a backup with another name. Each job now records its ancestors (`JobRecord.Origin`), and the leader finds the job's other names in each given store, or warns that a store is missing. That test also found that a job's own function `NAME-distinct` was taken for a distinct count; the key's schema now decides.

An independent test of the operator's tools found that a job which was restored from an earlier backup omitted the later ones (`erasure-omits-later-backup`), because it repeats their checkpoint numbers. Only the job's own backups are now left out by number, and the backups from which it came are listed or warned of.
It also found that the list of descendants took 2^N steps for a chain of N forks (`erasure-hangs-on-chain-of-forks`), since each job had all of its ancestors and the search still recursed. Each job is now visited once.

**Cost.** A store is listed whole if the job has used a name or store that is not known yet. An import of an export has one more object (`ExportMarkers`), which gives its jobs their ancestor. One that an earlier release built has none, and nothing else names its source.

**Test.** `CompleteErasureTest.listsTheForksOfForksAndASavepointInProgress`, `listsALongChainOfForks`, `ErasureCopiesTest`.
