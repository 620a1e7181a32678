# An upgrade was accepted that read a missing CSV column, and the job could not go back

**Found by** the independent test of upgrades.

**Symptom.** The job halted after the switch. The previous jar was refused, because the state "was saved as" the record of a version that had saved nothing.

**Cause.** `FileSource` matched the header only when a task opened the file. The restore point of the accepted version replaced the manifest against which the next version was checked.

**Fix.** `discoverPartitions` restores the header of each unfinished file. `JobPreparer` checks each version against the last checkpoint that tasks took, which the job record still names as published or unpublished.
From a later restore point it takes only the start positions of added partitions, because a start at the end of a topic cannot be found again. The parameters may return to those of the checkpoint, and a savepoint of a halted job is that checkpoint too.
A job that has saved no checkpoint is checked as a new one.

A job that starts from another job's savepoint has no checkpoint of its own at first, so it is checked against its latest restore point. It can be submitted again from the savepoint.

**Cost.** A resume reads the start of each unfinished file, and a second manifest if the last version saved nothing.

**Tests.** `FileSourceTest.refusesSavedPositionsIfTheHeaderLacksAFieldOfAnUpgrade`; `JobVersionTest.resumesPreviousVersionUntilTheNewOneHasSavedACheckpoint`, `keepsTheSavepointOfThePreviousVersionWhenAFailedOneIsStopped` and `replacesFirstVersionThatHasSavedNoCheckpoint`.
