# Leads on imports, exports, decoders and the verifier

| Lead | Outcome |
| --- | --- |
| An import of an export ignores an added file | Reproduced, and [fixed](bug-export-omits-state.md) |
| A continued window job's export lacks `parts` | The same cause as the meter job's, and [fixed](bug-export-omits-state.md) with it |
| An import of an export takes the default retention | Fixed by the rule for [omitted parameters](admission-of-saved-state.md) |
| `export --savepoint N` does not wait for a lagging sink | No wrong answer, by reading. The export is the state of that savepoint, and its import writes a new output. A confirmed savepoint already ends a commit in every sink |
| A decimal cell `1.250` may mean 1,250 | No program can know. The cell is the usual spelling of 1.25, so refusing it would reject ordinary rows, and a file's separator does not tell its locale. The manual gives the decimal point as the only spelling, and a decimal comma is invalid |
| `weir verify` rejects a watermark of a job that 2600439c began, with a partition of one record | The verifier is wrong, by reading. That release started a clock at the first record, and a commit record does not name its release. It only refuses right output, and stays open |

## A record of another type (Protobuf and JSON)

A Protobuf message has field numbers and no names. An envelope whose fields are all undeclared has the same decoded form as a message of default values from a newer producer, and a number whose unit has changed has the same bytes. So no reader can tell them apart without a schema, and a schema id that the user lists declares its type. The meter job is not affected, because such a record lacks its fields and is `invalid`. For other jobs this stays a known issue. A changed unit passes in every job (`files/changed-unit-is-not-detected`).
