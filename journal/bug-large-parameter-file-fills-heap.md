# A parameter file below 16 MiB ended a process with a small heap

**Found by** the developers.

**How it showed.** A `--feeder-limits` file of 14 MB ended `weir run` with `OutOfMemoryError` in a heap of 128 MiB.

**Cause.** The limit was fixed, but each process holds the file in several copies, and each row of a table as objects.

**Fix.** `ParameterLimit` derives three limits from the heap of the process: for a job's files, for a table's fields, and for the encoded definition, which coordinators and workers check before they read it.
The refusal names the limit and the option. A worker that is smaller than the one which accepted the job halts only that job. A heap of 1 GiB still takes the 1.39 million rows of the earlier case.

The first limit for files, 1/32 of the heap, refused the 8 MB that [the case of ended jobs](bug-ended-jobs-keep-files-on-heap.md) runs in 256 MiB. It is now 1/24, and files near it are tested.

A review had also found that a broadcast command did not handle `MessageTooLargeException`. No broadcast command can grow that large today; it now takes the same path as any other command.

**Cost.** A table that just fitted into a small heap needs a larger one. The limits apply to each job, and what a job builds from the rows is its own.

**Test.** `ParameterLimitTest` and `LargeCommandTest.reportsOneFailureForBroadcastThatExceedsTheLimit`.
