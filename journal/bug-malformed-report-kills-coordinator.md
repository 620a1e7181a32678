# A message without a required field ended the coordinator

Found by the independent test of the stores and security.

**How it showed.** An authenticated `WorkerHello` with only a term made the coordinator exit with a `NullPointerException`.

**Cause.** Messages were decoded like stored documents, which may lack the components of later versions.

**Fix.** Commands and reports are decoded with `RequiredComponents`, which refuses an absent or null component or element unless it is `@Nullable`. That closes the connection.

**Cost.** None measured.

**Test.** `MessageCodecTest.refusesMessageWithoutRequiredValue`.
