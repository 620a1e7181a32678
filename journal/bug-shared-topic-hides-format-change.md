# With two sources on one topic, a restart accepted a changed format

Found by the independent test of the connectors. 6e56040 has it too.

**How it showed.** After a kill, the job was restarted with another `format` for its first source. It published rows that neither format gives alone.

**Cause.** The options were saved as the parameters `TOPIC.NAME`, so the second source overwrote the values of the first.

**Fix.** The manifest's parameter texts also have each input's options, by its flag. They are compared for each flag that both versions read. For a job of 6e56040, they come from its saved flags.

**Rejected.** A further parameter for a conflicting value: it misses an option that moves from one source to the other, and a saved job would lack it.

**Cost.** One more entry in the manifest for each input. `weir state inspect` still shows the last source's value.

**Tests.** `JobPreparerTest.changesInputOptionsOnlyWithNewParameters` and `KafkaSourceArgumentsTest.savesTheOptionsOfEachInputOfOneTopic`.
