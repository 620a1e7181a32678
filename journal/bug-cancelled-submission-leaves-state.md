# A cancelled first submission left its copy of the state

**Found by** an independent test of the commands.

**How it showed.** `control/cancelled-submission-leaves-copied-state`.

**Cause.** The collector needs a published checkpoint, and no command sees a record without a configuration.

**Fix.** `SubmissionLeftovers` lists such a record's objects, proves by a write that no submission has come since, and deletes them. It repeats with growing pauses, because the worker may still be copying.

**Cost.** At most one listing an hour for each refused name, after the first hour.

**Test.** `JobDeletionTest.deletesStateThatWasCopiedForACancelledSubmission`.
