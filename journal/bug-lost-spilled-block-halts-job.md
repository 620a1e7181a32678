# A damaged or missing spilled block halted the job

**Found by** reading the code after [an earlier fix](bug-damaged-unsaved-table-halts-job.md).

**How it showed.** In the simulator, a spilled shuffle block was damaged or deleted. The job halted and asked for a backup of the object, which no checkpoint needed.

**Cause.** `Retrier` wraps the damage or loss in a `JobHaltedException`, from which `Failure` took no object name. So the rule for objects of the current attempt did not apply.

**Fix.** `Failure` takes the name from the halt's cause, for a missing object too. This covers each read through `Retrier` by a task or a checkpoint's upload.
A publication still halts at once, because it reads only the output of saved checkpoints.

**Cost.** A missing block is still retried for about a minute before the recovery, whose cause still contains the advice to restore the object. No format has changed.

**Test.** `SpilledBlockLossTest`, with shuffle blocks.

**Spilled output.** Under `weir run`, four bytes of a `spilled-output` object were overwritten before its checkpoint was saved. The publication halted the job, and named the object.
That object is in the snapshot store, not on the worker's disk, and nothing reads it until the checkpoint is saved, so this is the halt for a damaged saved checkpoint.
Reading it back before the acknowledgement was not built: it would read all spilled output twice, and damage after that read would still halt the job.
