# Slow clients of large answers blocked all reads

**Found by** an independent test of limits.

**How it showed.** `limits/slow-readers-block-all-reads`: 250 slow reads of 3 MB exhausted the direct memory, and a small read got no answer.

**Cause.** Only connections were limited, and each held a whole answer.

**Fix.** Unsent answers above 64 KiB share an eighth of the direct memory. Beyond that, such a read gets 429.

**Cost.** The refused answer has been computed.

**Test.** `ReadConnectionTest`.
