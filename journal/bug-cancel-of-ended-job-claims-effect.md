# `weir cancel` said "Cancelled" for a job that had ended

**Found by** an independent test of the status.

**How it showed.** For a halted or finished job, the command printed "Cancelled the job", and the state stayed.

**Cause.** A cancel of such a job only withdraws pending requests, and the message was fixed.

**Fix.** The command names the state that the job keeps. Its exit code stays 0, because the job does not run.

**Test.** `OmittedFlagTest.submitKeepsSinkAndParameterOfItsOwnJobOnly`.
