# The loss of one worker during a ZooKeeper outage removed the status

**Found by** the independent check of the promises.

**Symptom.** `weir status` and `--wait` exited with 5, and the job metrics were absent, until ZooKeeper returned.

**Cause.** [The rule for a replaced leader](bug-wait-polls-replaced-leader.md) took any lost worker for a sign of a takeover.

**Fix.** Only the loss of a standby, or of the last worker, is such a sign.

**Cost.** If a coordinator that was never its standby replaces a leader, and a worker is cut off with that leader, it reports its old status with the outage. It still confirms no request.

**Tests.** `OutageTest.waitsForServer`.
