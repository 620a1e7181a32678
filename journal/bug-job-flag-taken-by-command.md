# A job's parameter that was named like a flag of the command got its default

**Found by** the independent test of files and the job API.

**Symptom.** `weir submit --name ada` named the job, and the job, which read `name`, published all rows unfiltered.

**Cause.** The command passed on only the flags that it did not know, and nothing compared its own with those that the job read.

**Fix.** A flag that was given, that the command took and that the job reads is refused with exit code 2. Refusing all such names in `JobArguments` was rejected, because it would stop saved jobs, and jobs for which the name is free under their command.
`weir run` skips the check when it resumes a saved job without `--upgrade`.

**Cost.** None.

**Tests.** `JobEnvironmentTest.givesEachJobItsOwnClassesAndFlags`.
