# The repetition of an upgrade that a cancel has ended is applied after a resume

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** The 409 was lost, and the resumed job got the upgrade's flags.

**Cause.** A cancel records only the ids of waiting submissions.

**Open.** No fix was tried. It should record the upgrade's id, and `JobOperations.startUpgrade` should check it.

**Test.** `stores/repetition-revives-cancelled-upgrade` in `system-tests/known-issues`.
