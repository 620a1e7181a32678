# An added source started at the watermark of an unrelated function

**Found by** the independent test of upgrades.

**How it showed.** An upgrade added one source to a function at 11:00, and one without event time to a new window. Both started at 12:00, the watermark of another function, and their records were late.
Once any function had read bounded input to its end, every new source was refused.

**Cause.** A new source took the highest watermark of all saved functions.

**Fix.** It takes the highest of the saved functions that it feeds, and none if there is no such function (`SavedClocks`). It costs nothing.

**Test.** `SavedClocksTest.addedSourceStartsAtWatermarkOfTheFunctionsThatItFeeds`.
