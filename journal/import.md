# Importing and exporting state

## Problem

A utility could load its history only through Kafka, with a loader that copied the meter job's private records. The benchmarks aged state by running
readings through a job, which for 30 million meters and 3,360 windows each is 100 billion records.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who builds | A command that needs only the snapshot store | A job on the cluster: its checkpoints would store rows in the order of the files, and the protocol would need a second kind of end |
| How a job starts | From a stored manifest, like from a savepoint of another cluster | A start of its own would repeat all checks of an upgrade |
| Layout | An external sort by key range and time, then the ordinary store | Applying rows in file order: a file sorted by meter puts all times into every run, so nothing is dense and retention drops nothing |
| Machines | Two explicit steps, and each machine has its own files | One command that waits for the others: it cannot tell a stale result of another machine from a current one. One shared directory: every machine would checksum all files to discover them |
| Atomicity | The manifest is stored last. Each result is named for the digest of its inputs | Markers of failure, which a correction would have to remove |
| The job's tables | Copied, so the import can be deleted at once | Shared: an import has no job record that could hold the reference, so nothing could say when it is safe to delete |
| A partial window without a mask | A bad row | Taking all its timestamps as seen loses late readings, and taking none bills duplicates |
| Lines in errors | Found by reading the file again | Counting lines in the reader costs every job |
| Export rows | JSON where it gives the same value again, otherwise Base64 | Base64 beside readable fields: an edit of those would be ignored without a word |

The first version of an import always replaced the input. For an export that would have counted the whole topic twice, so an import now keeps positions if it has any.
