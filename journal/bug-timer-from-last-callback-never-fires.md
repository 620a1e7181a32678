# A timer of the last checkpoint callback never fired

**Found by** the independent test of state and the API.

**How it showed.** `processCheckpoint` registered a timer that emits the key's total. A bounded job finished with exit code 0 and without those rows.

**Cause.** A task fires timers, then runs callbacks, then sends the barrier. The job ends with the first checkpoint whose input is finished, although that one held due timers.

**Fix.** Once its input has ended, a task alternates between timers and callbacks until the callbacks register no timer. Before the end, such a timer still fires after the barrier,
so that a key has one callback in a checkpoint. A million rounds halt the job, like a timer chain.

**Cost.** A job whose callback and timer always schedule each other now halts at the end of its input, where it finished with a timer left.

**Test.** `TimerTest.firesTimersThatTheLastCheckpointCallbacksRegister` and `haltsIfTimersAndCallbacksKeepSchedulingEachOtherAfterTheInput`.
