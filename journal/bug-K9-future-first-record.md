# A first record far in the future could not be rejected

**Found by** a review of the documented exceptions, and shown by the independent test of files.

**How it showed.** The first record had a `received_at` in 2096. The job published it and halted at the second. `--on-clock-jump 0:0=reject` was refused, so the job had to start anew.

**Cause, fix and cost** are those of [the stray first record](bug-K9-stray-first-record-suppresses-alarms.md).

**Test.** `SavedClocksTest.haltsAtStrayFirstRecordUntilItIsRejected` and `discardsClockOfStrayFirstRecordThatWasPublished`.
