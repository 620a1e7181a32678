# A timer that kept registering its own timestamp stalled a job without end

**Found by** the developers, from reading.

**How it showed.** Before the end of the input, 1.1 million timers with one timestamp fired with no halt. No barrier passes a due timer, so an endless chain stops all checkpoints.

**Cause.** The guard of timer chains ran only after the end of the input. Each call counts as progress, so the checkpoint timeout did not apply either.

**Fix.** Below a finite watermark, an endless chain must keep registering timestamps that are not later than its timer's. The guard counts those for a key, and halts at a million. The count restarts when the key's time advances, and when no timer is due. So an advancing chain has no limit.

**Cost.** A finite chain of more than a million timers that do not advance halts too, as it does after the end of the input.

**Tests.** `TimerTest.haltsChainThatDoesNotAdvanceBeforeTheEndOfInput`, and for the opposite mistake `finishesLongChainThatAdvancesBeforeTheEndOfInput`.
