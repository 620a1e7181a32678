# A combiner kept an old watermark, and a window got a second result

**Found by** the independent test of state and the API.

**How it showed.** A combiner preceded a window. Its table overflowed at the last record of a run, and a flush followed directly. A late record then counted as on time, and the window had two results.

**Cause.** The overflow emptied the table, so the flush had nothing to emit and did not reset the lowest watermark. Later records carried it, below the watermark that the task had sent.

**Fix.** Every flush resets it, for combiners and summations alike. It costs nothing.

**Test.** `GroupingOperatorTest`.
