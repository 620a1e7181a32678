# Every branch of a listed Avro union was decoded as the job's type

**Found by** the independent test of the meter job and input formats.

**How it showed.** A topic had the schema `[Reading, Forecast]`. With its id in `schema-ids`, a forecast was billed, even with the id of `Forecast` in `invalid-schema-ids`.
The next version of a listed `["null", Reading]` halted the job.

**Cause.** The type was checked for each schema id, and the data then selected any branch.

**Fix.** `AvroTypeCheck` decides on the branch. An id stands for a record only if its schema has exactly one at the top level. A branch of a union of several is decoded if it is a known type,
is invalid if it is a type of `invalid-schema-ids`, and otherwise halts the job.

**Other formats.** A Protobuf value is decoded only at `message-index` of a listed id, and the halt now says that the index matters. A JSON value has no branch index.
Neither format reads the schema, so a listed id whose schema has another type at that index, or in a `oneOf`, is not detected.
That is a condition of `schema-ids`, which [the manual](../docs/kafka-input.md#formats) states: the list is the user's declaration of the type, and these formats need no registry.
With the id of a Protobuf `Voltage` in the list, its value was billed as a reading.

**Cost.** The records of such a union need ids of their own. A branch that is in no list waits, instead of halting, while a listed id is missing in the registry.

**Test.** `FramingTest.decidesOnEachBranchOfUnion`.
