# A new output was complete without the keys of a time map

**Found by** an independent test of upgrades, as `time-map-keys-missing-from-complete-output`.

**How it showed.** A function had only a `TimeMapState`, and overrode `processSavedKey`. A job from its savepoint published 0 of 100 rows, with `"complete": true`.

**Cause.** The [scan](saved-key-scan.md) lists only the key tree, but any function with the callback was admitted.

**Fix.** A new upsert stream is refused if all the saved state that its writer keeps is in time maps (`UpsertWriters`). The manual now says which keys get the call, as the Javadoc did.

**Not covered.** A function with both kinds of state gets no call for a key whose values it has cleared. Listing those keys would read all history, which is 2 TB for the meter job.

**Test.** `CompleteUpsertTest.refusesNewStreamOfFunctionWithOnlyTimeMap`.
