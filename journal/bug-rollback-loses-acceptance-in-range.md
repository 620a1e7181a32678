# A rollback lost an acceptance within a rejected range

**Found by** the independent test of the fixes for probes and saved decisions.

**How it showed.** A source returned to its earlier location without its `accept` decision, and three valid records were published as invalid. No release had it.

**Cause.** [The check](bug-readded-source-keeps-acceptance.md) assumed that a job halts again without an acceptance, but a rejected range decides instead.

**Fix.** A return is refused until the job has each decision that the source had there.

**Cost.** The operator repeats the decision.

**Test.** `JobVersionTest.returnsToAnEarlierLocationOnlyWithItsAcceptances`.
