# Backups and a second site

## Problem

A copy of a job's prefix could not be restored: its savepoint needed the objects of the job that it had started from, and nothing listed them. A mirrored topic was refused, or read again from its start with 1.1 million duplicates.

## What is copied

| Option | Result |
| --- | --- |
| The objects under their own names | A failed upload must not be repeated under the same name, so the roots could not stay as they are. A bundle also holds staged output and dead tables |
| **Each table as one object, with new roots** | Chosen. The name has a digest of the table's original name, so a listing tells what the target lacks, also after a kill |
| A copy by the store's server | It checks no checksum, and does not reach another server or identity |

The result has the layout of an import, so the restore is a submission with an origin. The backup's manifest is written last. No progress is in the job's record: a new leader lists the target again.
A copy that the latest backup does not have, or that is newer than it, is read before it is used.

Retention deletes by table, and only what was written for an earlier checkpoint. A table that one checkpoint lacks is in no later one, so a replaced leader cannot delete what its successor uses.

## Positions in a mirror

| Option | Result |
| --- | --- |
| The mirror's own offset translation | MirrorMaker's offset syncs are sparse, so they give an earlier offset, and a bill would count readings twice |
| Search for the digest of the last N records | Equal records match at several offsets. A mirror that is behind has only the first match, which is then wrong and looks unique |
| **The digest of all records from the first one at or after a time** | Chosen. A log has one such first record, and the broker's time index finds it |

The time is the latest among the first 512 records of the last 1,024 offsets, so a late record with an old timestamp does not make the range long. One record with a time far in the future does, and beyond 4 million offsets the position gets no fingerprint.
Nothing outside the range is compared: a mirror that has lost or repeated other records is not detected.

## The schedule

Its retention is a count, because an age would delete the last good savepoints while new ones fail, or after a jump of the clock. The job's record lists which savepoints are the schedule's, in the write that adds them.
An operator's request can get the same checkpoint, and then takes it off that list.

## A drill

2.0 GiB of imported meter state under 6,000 events/s, two workers, and two sites with a MinIO, a broker and credentials each. Each store answered after 20 ms. One run, on a loaded machine.

| Step | Result |
| --- | --- |
| A worker is killed after 320 MB, and the leader and the command after 701 MB | The repeated command copied 1.2 GiB in 12.3 s |
| The next backup, 17 checkpoints later | 2.7 MiB in 4.2 s; the job's lag afterwards was 0.4 s |
| The first site's processes, store and broker are deleted. All processes of the second are killed after 408 MB of the restore | The repeated command took 5.0 s |
| The job reads the rest of a transactional mirror | All 90,000 bills equal those of the first site, whose output `weir verify` accepted |

## Not done

The restore copies the state through one worker, as a start from an import does. Old definitions and jars stay in the target. The topic of a reference table is not translated.

**Tests.** `BackupTest`, `SavepointScheduleTest`, `MirrorPositionsTest` and `SecondSiteTest`.
