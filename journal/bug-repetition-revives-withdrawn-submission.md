# The repetition of a withdrawn submission started the job

**Found by** the independent test of the stores.

**How it showed.** A submission waited for a worker, and `weir cancel` withdrew it. The submission's 409 was lost. Its repetition succeeded, and the job published rows.

**Cause.** The job's record had only the [ids](bug-repeated-request-reverts-later-command.md) of accepted requests.

**Fix.** A cancel or stop writes the ids of the submissions that it withdraws into the job's record before it answers. Every leader refuses their repetitions. A submission that the leader has not received yet is concurrent with the cancel, and still starts the job.

**Cost.** One more write for such a cancel or stop. The ids share the limit of 64 with the accepted ones.

**Test.** `RequestIdTest.refusesRepetitionOfCancelledSubmission` and `refusesRepetitionOfWithdrawnResume`, in the simulator.
