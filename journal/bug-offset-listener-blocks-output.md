# Publications waited for an offset listener after the first source had ended

**Found by** the independent test of the core.

**How it showed.** With a bounded first source and a blocked listener of a live second one, nothing was published in 15 s.

**Cause.** The publisher waits for the listeners at the end of the input, and took the first source's end for that.

**Fix.** The leader tells the publisher whether all input has ended.

**Cost.** One field in a message.

**Test.** `SecondSourceTest.reportsOffsetsOnlyPeriodicallyAfterTheFirstSourceHasEnded`.
