# A job that 6e56040 saved refused the rollback of its parameters

Found by the independent test of the operator's tools.

**How it showed.** A job with an array parameter was resumed with another `--divisor`, and halted before a checkpoint. The resume with the previous value was refused.

**Cause.** A manifest before version 5 has no parameter texts, so a value that prints an identity hash counted as changed.

**Fix.** The comparison with such a manifest takes the texts of the restore point.

**Cost.** The earlier text of such a value stays unknown. If the failed version has changed that very parameter, its rollback needs `weir stop` first, as the refusal says.

**Test.** `JobPreparerTest.returnsToTheParametersOfOldCheckpoint`.
