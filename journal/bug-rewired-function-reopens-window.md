# An upgrade let a function's old timers reopen a window

**Found by** the independent test of upgrades.

**How it showed.** An upgrade moved a function with a pending timer to a source that was ahead, and sent its output to a saved window. The timer's record was not late, and a fired window got a second result.

**Cause.** `EventTimeUpgrade` compared a function's watermark only with those of its sources. The timers of an upstream function emit with that function's own saved watermark.

**Fix.** The upgrade is refused if a saved function is behind a saved function that it feeds, and the message gives the two steps that work. A new function starts at the lowest watermark of
its sources and of the saved functions before it; it had the same fault. Raising the upstream watermark would instead have made those records late, which `discardLateRecords()` drops.

**Cost.** Such an upgrade takes two steps.

**Test.** `SavedClocksTest.refusesToFeedFunctionFromFunctionThatIsBehindIt` and `addedFunctionStartsAtWatermarkOfTheFunctionThatFeedsIt`.
