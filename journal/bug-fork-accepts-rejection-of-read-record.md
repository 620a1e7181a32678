# A job from a savepoint accepted the rejection of a record that was already billed

**Found by** the independent test of the operator's tools.

**How it showed.** `submit --from-savepoint` with `--on-clock-jump 0:3=reject` succeeded although the savepoint had read that record, so uncorrected totals looked corrected.

**Cause.** New rejections were found by a comparison with the job's previous settings, and a new job has none.

**Fix.** A manifest has the decisions with which its input was read. A job from a savepoint may repeat those, and is refused any other rejection below the saved offsets.

**Cost.** Manifest version 5 has the component `clockJumpDecisions`. An older savepoint has none, so a repeated rejection of a record that it has read is refused too, with the advice to omit it.

**Test.** `SavedClocksTest.jobFromSavepointMayRepeatButNotAddRejectionOfRecordThatWasRead`.
