# The repetition of a refused stop ends a resumed job

**Found by** the independent test of the fixes for stops during a cancel.

**How it showed.** After a cancel with unpublished output, a stop got 409. Its repetition after a resume stopped the job. Rows were exact.

**Cause.** The refusals in `JobOperations.createSavepoint` record no request id.

**Open.** No fix was tried. A refusal after a cancel should record the id as withdrawn.

**Test.** `stores/refused-stop-after-cancel-is-revived` in `system-tests/known-issues`.
