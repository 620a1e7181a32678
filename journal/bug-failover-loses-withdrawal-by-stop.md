# A failover during a stop lost its withdrawals

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** A submission waited for memory, a stop followed, and the leader was killed at the stop's first write. Both commands exited with 0, and the job ran.

**Cause.** The withdrawn ids were written after the stop's goal and id. The next leader recognized the repeated stop, and wrote nothing.

**Fix.** The withdrawn ids are in the same write as the goal (`StopRequest`).

**Cost.** If a stop fails after that write, as in a halt during the publication, the earlier requests remain withdrawn.

**Test.** `RequestIdTest.keepsWithdrawalAfterFailoverDuringStop`, in the simulator. The finder's script passed on real processes.
