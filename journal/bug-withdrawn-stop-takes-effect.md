# A stop that a cancel had withdrawn took effect

**Found by** the independent test of the fixes for withdrawn requests.

**How it showed.** A cancel arrived while a stop read the state. The stop's repetition got 409 "withdrawn". Its first attempt then took a savepoint, changed `cancelled` to `stopped` and got 200.

**Cause.** The stop checked its id for a withdrawal only on arrival.

**Fix.** `JobOperations.createSavepoint` checks the id after every wait, and so in the same event as the write of the goal.

**Cost.** None.

**Test.** `RequestIdTest.refusesStopWithdrawnDuringStateRead`, in the simulator.
