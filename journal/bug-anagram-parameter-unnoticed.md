# Workers whose parameter values were anagrams ran as one job

**Found by** reading `DefinitionCheck`.

**How it showed.** In the simulator, a parser returned 12 on one worker and 21 on another for the same flag, as one that reads the environment can. The job did not halt.
`weir run` likewise continued with 21 from a state saved with 12. The same held for a reordered list, and for a map or record with exchanged values. The graph's nodes were always compared exactly.

**Cause.** To [ignore the order of sets](bug-parameter-text-differs-between-processes.md), the comparison sorted the characters of each `toString`.

**Fix.** A fingerprint of the parsed value is saved among the parameter texts (`ParameterFingerprint`). It follows lists, maps, sets and records, and ignores only the order of sets and maps.
Two values whose `toString` differs need the same fingerprint. Any other class may print a set, so its words are compared in any order: exchanged fields of such a class went unnoticed until [a later fix](bug-exchanged-parameter-fields.md).

**Rejected.** Parsing the `toString`: a list looks like a set, and an element may contain brackets.

**Cost.** One more entry in a map of the manifest for each parameter. A manifest without it is compared as before.
A job halts if it copies a `Set.of` into a list, even where the order does not matter to it.

**Test.** `JobVersionTest.haltsIfAWorkerParsesAnAnagramOfAParameter`.
