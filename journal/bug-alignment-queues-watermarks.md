# An alignment queued watermarks without limit

**Found by** a reading of the code.

**How it showed.** In a unit test, `BarrierAligner` held all 1,998 watermarks that an input sent after its barrier. No process was seen to run out of heap.

**Cause.** Credit bounds the held batches, but a watermark needs no credit.

**Fix.** A held watermark replaces one that directly precedes it. It never passes a batch or a barrier.

**Cost.** None.

**Test.** `BarrierAlignerTest.holdsOnlyTheLastOfConsecutiveWatermarks`.
