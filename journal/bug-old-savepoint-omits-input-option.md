# A job from an earlier release's savepoint could omit an input option

**Found by** the developers, by reading the fix for [omitted flags](bug-omitted-flag-resets-job.md).

**How it showed.** A manifest before version 9 does not list options such as `avro-units`, so a new job from it read the input without them, and was not refused.

**Fix.** For such a savepoint, the preparation reads the definitions that its job has in the snapshot store, and requires the options of their inputs.

**Cost.** An option that the job got after the savepoint is required too, until `--unset` names the input. An export of such a checkpoint has no definition, so its import still cannot know.

**Test.** `ContinuedStateTest.refusesLocationThatOmitsOptionOfEarlierRelease`.
