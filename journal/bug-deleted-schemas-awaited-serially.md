# Each deleted listed schema added 15 s to a wait

**Found by** the independent test of recent fixes.

**How it showed.** Two ids of `schema-ids` were deleted and in `invalid-schema-ids`. A value with an unlisted version blocked its partition for 31 s.

**Cause.** The search for listed versions stopped at the first pending id, so the next look-up started only when that id counted as absent.

**Fix.** `AvroTypeCheck.listKnownVersionIds` starts all look-ups before it awaits one. The wait was then 15.6 s.

**Cost.** None.

**Test.** `FramingTest.looksUpAllDeletedListedIdsBeforeAwaitingOne`.
