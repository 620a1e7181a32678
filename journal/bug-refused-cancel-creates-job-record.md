# A refused cancel of a job id made that id unusable as an origin

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** `weir cancel JOB_ID` exited with 4 while another submission was uploaded. Then `--from-savepoint JOB_ID:N` exited with 4, "There is no job".

**Cause.** The cancel creates a record under that name for the ids that it withdraws. The lookup of an origin treated any record as a job.

**Fix.** Each lookup of an origin ignores a record without a configuration, as the other requests do.

**Cost.** None. The empty record remains, because it refuses the repetition of a withdrawn first submission.

**Test.** `RequestIdTest.startsFromJobIdAfterRefusedCancelOfThatId`, in the simulator. The finder's script passed on real processes.
