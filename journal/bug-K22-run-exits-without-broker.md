# `weir run` exited if its broker stayed down for a minute after a crash

**Found by** the independent test of recovery.

**Symptom.** The process and its broker were killed, and the process started first. It exited with 3 after 65 s.

**Cause.** `weir run` resumes by a submission, which waits a minute for the input and the output, as an operator's request does.

**Fix.** If the record says that the job was running and the definition is unchanged, the preparation waits without limit, and logs the cause each minute. A job that was stopped keeps the minute.

**Cost.** None.

**Tests.** `JobPreparerTest.waitsForTheInputWithoutLimitOnlyIfTheJobWasInterrupted`.
