# The cancel of an inactive job made a concurrent stop fail

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** A stop and a cancel of a stopped job were sent together. In two runs, 75 and 87 of 100 stops got 409, "The job has unpublished output or is starting".

**Cause.** A stop or savepoint of an inactive job was refused during any write of its record. Since [a cancel has a request id](bug-repeated-stop-ends-resumed-job.md), it writes the record of an inactive job too.

**Fix.** The request waits until the writes are complete. It is still refused if the job is starting, and a stop also if the job has been resumed meanwhile.

**Cost.** Such a request takes at least one tick longer.

**Test.** `RequestIdTest.createsSavepointDuringCancelOfStoppedJob`, in the simulator. The finder's script passed on real processes.
