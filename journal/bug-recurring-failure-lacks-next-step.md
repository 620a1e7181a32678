# The halt after a recurring failure gave no next step

**Found by** the independent test of the dashboard.

**How it showed.** A function that always throws halted with only its exception.

**Cause.** The message had no advice.

**Fix.** It says to correct the cause and resume.

**Cost.** None.

**Test.** `StatusTest.namesNextStepAfterRecurringFailure`.
