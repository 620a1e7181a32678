# A job with 120,000 input files ended every leader

**Found by** the independent test of the core.

**How it showed.** The leader exited with `A frame of 35409566 bytes exceeds the limit`, and so did each coordinator that took over.

**Cause.** Several messages hold the positions of all partitions. The transport refused the frame with an exception in the event loop, which ends the process.

**Fix.** A preparation refuses new input whose positions exceed 34 MiB: one frame, plus the field that manifest version 5 adds to each. Positions grow as they are read, so a message that exceeds a frame is compressed, up to 64 MiB.
A command or report that still does not fit is replaced by a fatal failure of its attempt or preparation, so only its job halts. An oversized probe is dropped.
A refusal at the frame limit alone was rejected: an accepted job could then grow into a halt that no resume repairs.
With a limit of 40 MiB, the 120,000 files were accepted and no process ended, but only 90,403 were published after two minutes on a loaded machine.

Not changed: a message of many megabytes still delays the pings behind it, so on a slow link to the leader its worker may count as silent.

**Cost.** A limit on the number of files. A message above 32 MiB is compressed in the event loop; smaller ones are unchanged.

**Test.** `JobSizeLimitTest.refusesInputWhosePositionsExceedTheLimit` and `haltsJobWhoseAcknowledgementCannotBeSent`; `LargeCommandTest`.
