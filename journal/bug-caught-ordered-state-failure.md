# A caught exception of ordered or list state did not fail the task

**Found by** an independent test of the data path.

**How it showed.** `datapath/caught-ordered-state-failure-continues`: a function caught the refusal of a change during a scan, and one payment was settled twice.

**Cause.** Lists and ordered states are built on the latched value and map states, so their own checks, encodings and page errors were outside the `FailureLatch`.

**Fix.** `LatchedStateRegistry` wraps both, and the converter of a migrated time map.

**Cost.** One check for each call; not measured.

**Test.** `CaughtFailureTest`, for every kind of state.
