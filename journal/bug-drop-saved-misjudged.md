# `--drop-saved` was confirmed without effect, or refused wrongly

**Found by** an independent test of commands.

**How it showed.** Without another change it reported success (`control/drop-saved-confirmed-without-effect`). A function with a source's name could not be dropped (`control/function-named-like-source-cannot-be-dropped`).

**Cause.** The test for an applied command ignored the names, and the planner did not tell sources from functions.

**Fix.** A command counts as applied only if the saved manifest has none of its names. A name is valid if the version lacks a saved source or function with it. Since omitted flags are kept, `sink:NAME` of a sink that stays and a mistyped `--unset` are refused too (`unset-and-drop-confirmed-without-effect`).

**Cost.** None.

**Test.** `DroppedNamesTest.refusesDropWithoutOtherChangeUnlessItIsApplied`, `CompleteUpsertTest.dropsFunctionThatHasNameOfSource`.
