# Consumers of earlier schema versions misread Avro and Protobuf output

**Found by** independent tests of reports and of clients.

**How it showed.** `reports/avro-decimal-becomes-text`: 12.50 was read as 2112952865.76. `reports/protobuf-number-of-removed-field-reused`: a tax was read as the discount.
A repeated field became one text, a returning time changed its unit, and a subject's `totalCents` was replaced by `total_cents`, so consumers read 0 or null.
The generated histories also showed that a zero was omitted from an `optional` field, which consumers read as absent.

**Cause.** The schema was derived from the latest version and exact names, and the rest was left to the registry, which checks only whether bytes can be parsed.

**Fix.** A column matches fields in all versions, by the input's rule for names. It takes the latest one's name, number and presence, and is refused if a version would parse it with another meaning. A new column gets a number that no version has used.

**Decided.** A plain Avro number of an earlier version is accepted if the latest has the column's logical type; an independent retest found that refusal too strict. An `int32` is refused until the subject has widened it. A type with which an Avro consumer fails is left to the subject's compatibility level.

**Cost.** Two requests for each version, when a stream's columns change. Saved bindings stay. A field code in a binding has a new flag, which only manifest 9 can hold.

**Test.** `SchemaHistoryTest`, which decodes a row with every version of 2,000 generated subjects for each format.
