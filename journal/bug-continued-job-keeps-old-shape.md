# A job that ran through a change of release kept its old shape

**Found by** an independent test of commands.

**How it showed.** Its first upgrade halted (`control/continued-window-job-halts-at-upgrade`), and its export omitted states (`control/export-of-continued-job-omits-state`). An equal submission was refused (`control/equal-submission-refused-after-release`). A job with `writeUpserts` after a source halted, because its saved graph lacked the new shuffle (`control/earlier-upserts-without-key-halt`).

**Cause.** Only a submission prepared a job, and checkpoints copy the shape. The stored settings also lacked a job memory, which a submission always has.

**Fix.** A manifest before version 9 makes the first check of the input ask for a preparation, which adds the states that only the state roots list. Settings are compared with the default memory.

**Cost.** One more restart of each running job, which reads one root for each task.

**Test.** `ContinuedStateTest.preparesRunningJobOfEarlierReleaseOnce`.
