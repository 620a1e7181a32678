# A caught exception of `emitRecord` published a corrupt row

**Found by** the independent test of the core.

**How it showed.** A function sent each failure of its `try` block to a dead-letter stream. One row had a null column. The job finished with exit code 0,
and published a line that was half of that row followed by the next one. Before a shuffle, the batch got a record without a header, and the job halted with a wrong cause at a wrong offset.

**Cause.** Later operators, encoders and the state store run inside the function's call, so their exceptions pass through its `catch`. They leave their buffers half written, and nothing recorded that.

**Fix.** Each task has a `FailureLatch`. Every emit, state, timer and callback request records its exception there, as does the consumer that a source's reader calls.
The latch is checked before each such call, after each call of a function, and before each watermark or barrier. The task reports the first exception, with its record, whatever the function threw in its place.
An exception of the function's own visitor in `forEachEntry` or `forEachValue` is not recorded, because the store only reads there.

Truncating each buffer was not tried: it would drop rows that are promised to halt the job, and a record could reach only some of its consumers.

**Cost.** One field load and branch for each such call; not measured. Value states get a wrapper with one class copy for each record type, so that its call keeps one target.
A function can no longer catch the exception of a later function.

**Test.** `CaughtFailureTest`; 9 of its 10 cases failed before the fix, and the other covers the visitors.
