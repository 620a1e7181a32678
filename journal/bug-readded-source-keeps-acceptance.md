# A saved acceptance admitted a clock jump of another topic

Found by the independent test of the fix for saved decisions.

**How it showed.** A source with `refunds/0:2=accept` was removed and added again at another topic. Its record at offset 2, 10 days ahead, was published without a halt.

**Cause.** The [check](bug-readded-source-keeps-decision.md) treated an absent decision as `accept`. Its advice created such a decision, and no flag removed one.

**Fix.** A saved decision of either kind is refused at a location that did not have it. The refusal advises the new value `=unset`, which removes it. A return to the earlier location is refused until its rejection is restored.

**Cost.** A saved acceptance must be unset before its source gets another location.

**Test.** `JobVersionTest.refusesToRetainAnyDecisionAtAnotherLocation` and `refusesToReturnToALocationWhoseRejectionWasUnset`; `JobOptionsTest.unsetsASavedDecision`.
