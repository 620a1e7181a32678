# An idle worker that was cut off from the snapshot store stopped a healthy job

**Found by** the independent test of recovery.

**How it showed.** After a partition was added, the job published nothing for 61 s, or 152 s if the connections were silent. `weir resume` failed after 62 s.

**Cause.** The preparation went to the first worker by name, although idle workers are never probed. The leader waited for that worker, and took its I/O failure as the answer.

**Fix.** A worker that is not impaired comes first, then one that has not failed a preparation, then one of the job's last attempt. Another worker gets the request after 5 s, with a delay that doubles, or at once after the first I/O failure.
An I/O failure refuses the request only when no other worker is still checking it. Submissions and both steps of an upgrade follow the same rule.

**Cost.** A slow preparation runs on several workers: four within a minute. A refusal for a server that no worker reaches comes later.
A start from another job's savepoint copies it, so its first delay remains two minutes.

**Test.** `JobProgressTest.acceptsSubmissionAlthoughFirstWorkerIsCutOff`.
