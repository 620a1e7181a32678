# A job whose parameter was a set could not be resumed

**Found by** the independent test of files and the job API.

**Symptom.** The same command was refused with "The parameter --regions=[west, ...] differs from the saved value [north, ...]".

**Cause.** Only the `toString` of the parsed value was saved and compared, and for a set, a map, an array or a lambda it differs between JVMs.

**Fix.** The manifest also has each parameter's text. With the same text, the values are compared without identity hashes and without the order of their characters, so a parser that depends on the environment is still noticed.
With another text, the values must be equal and have no identity hash. For an older manifest, the preparation builds the previous definition to learn the texts.

Sorting sets and maps by their type was rejected: it misses those inside a user's class, and changes the values that earlier releases saved.

**Cost.** Manifest version 5.

**Tests.** `JobVersionTest.comparesParametersWhoseToStringDiffersBetweenProcesses`, and for older manifests `JobPreparerTest.takesTheSavedParameterTextsFromThePreviousCode`.
