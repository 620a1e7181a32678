# An array parameter refused its own value, and accepted another by chance

**Found by** the independent test of recovery.

**Symptom.** Restarts with the same flags were refused. One with another value was accepted after some tries, and published rows with it.

**Cause.** The saved value was an identity hash.

**Fix.** As for [sets](bug-parameter-text-differs-between-processes.md): a value with an identity hash is compared by its text. `getAddedParameter` compares the texts too.

**Cost.** None beyond that.

**Tests.** `JobVersionTest.comparesParametersWhoseToStringDiffersBetweenProcesses`.
