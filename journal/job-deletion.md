# Deleting a job

## Problem

An ended job kept its record, its name and its objects for ever. Removing its prefix by hand broke each job that had started from one of its savepoints, also indirectly.

## Decision

A deletion is a command. Its write empties the record, but keeps the shares, the generation and the request ids. `JobPurger` then deletes every object that no share and no share marker of an unknown
fork retains, and repeats that when a share is released. When nothing is left, the record gets a new id, which frees the name. A deleted fork releases its own share only then, because its retained savepoints may reference its parent's objects.

## Options

| Option | Why not |
| --- | --- |
| Remove the record | The repetition of an old submission would create the job again, and that of the deletion would delete the next job of that name |
| Keep what any manifest in the store references | A running fork replaces its manifests while they are listed, and a directory is not listed in order, so a pass could miss all of them |
| Free the name at once, and keep a list of former ids in the record | Shares name a fork by its name, so the new job would release the shares of the deleted one |
| Refuse while a fork reads the job | A time map references its savepoint for its whole retention |

The job's history is stored by name. At first a new job only replaced it at its second tick, and a test's failover within that time showed the deleted job's recoveries. The history now has the job's id.
An upload that a cancelled attempt completes after the last pass is [deleted by its worker](bug-deleted-job-keeps-late-upload.md).

The search for forks that the metadata lacks first took a deleted ancestor for one, because its record has no configuration and its manifests share objects with the savepoint. Three deleted jobs then retained each other for ever.
