# A mapper's checked exception named the wrong offset, or never halted the job

**Found by** an independent test, which saw it once.

**How it showed.** Under `weir run`, a mapper threw a `ParseException` at offset 700, as Kotlin or Scala code can. The halt named offset 699.
With an `IOException`, the job was still restarting after 80 s, and its status blamed the input.

**Cause.** The readers [named the failed record](bug-decoder-failure-names-wrong-offset.md) only for an unchecked exception or an `Error`, and the task took an `IOException` for the reader's own.

**Fix.** The file and Kafka readers wrap a checked exception where they call the format (`FormatResults.wrapCheckedException`).
An `IOException` then halts the job after as many tries as [that of a function](bug-checked-io-exception-never-halts.md).

**Attempts.** The first fix caught only `Exception`, so a plain `Throwable` still named offset 699. Both tests now throw one too.

**Cost.** None was measured.

**Tests.** `FileSourceTest.namesTheRecordWhoseMapperThrowsCheckedException` and `KafkaInputOptionsTest.failsAtTheOffsetOfACheckedExceptionFromTheMapper`.
