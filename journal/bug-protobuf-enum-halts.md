# A Protobuf field of the wrong type halted the job at its first record

Found by the independent test of files and types.

**How it showed.** A Java enum for an `INT32` field, as the manual seemed to advise, was accepted and then halted the job.

**Cause.** `withProtobufSchema` compared only field names.

**Fix.** A derived format checks every component's type against its field, also in lists, maps and nested records. The manual says to read an enum as an `int`.

**Cost.** None at run time.

**Test.** `DerivedFormatTest.refusesProtobufFieldOfAnotherType`.
