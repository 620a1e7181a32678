# Keys and values

## Problem

Three strings, `ab\ud83d`, `ab\ud83c` and `ab?`, shared one total, because `String.getBytes` replaces an unpaired surrogate with `?`.
A search for the same kind of fault found that each part of the engine had its own idea of equality.

| Part | Compared by | Merged |
| --- | --- | --- |
| Shuffle, state, map state, Kafka record key | Bytes of `getBytes` | Unpaired surrogates with `?` |
| Window combiner | The key's `equals` | Keys with a coarser `equals`, but only when they met in one task between two barriers |
| Upsert table | Boxed values, with `+ 0.0` | `0.0` and `-0.0`, which have separate state |
| PostgreSQL | Every unique index on the key columns | `0.0` and `-0.0`; case variants under a nondeterministic collation; `a` and `a ` under an additional `bpchar_ops` index |

`KeyEqualityTest` failed for 7 of its 12 key types at 4bcc293. Byte arrays, enums, null against empty, nested lists and nanoseconds were right already.

## Rule

A key is its encoding, and the encoding is lossless. A sink that cannot keep a value or a distinction halts before the checkpoint is saved.

- **Strings.** Halting on an unpaired surrogate was rejected, because one truncated emoji would stop a job whose sink can store it. WTF-8 leaves the bytes,
  and so the key group, of every well-formed string unchanged. A write and read of 20 ASCII characters took 30-43 ns before and 32-44 ns after, in six runs each.
- **Zeros.** Making `-0.0` equal to `0.0` in the codec would orphan saved keys. So they stay two keys, and PostgreSQL halts on a key of `-0.0`.
  Both keep one shard, so that no key moves to another Kafka partition.
- **PostgreSQL text.** Replacing NUL with U+FFFD, and a long key with a digest, kept jobs running but altered values. Halting has a hazard: the detail of an
  invalid record can quote the input, so bad input could stop billing. `InvalidRecord` therefore escapes its detail.
- **`ON CONFLICT`.** The wrong guess was that a column list selects the primary key. It selects every unique index on those columns, whatever its collation
  or operator class, and the row is then updated silently. The statement now names the constraint, so such an index raises an error.

## Window keys

Time to create, hash, compare and merge one pane whose key is a record of a string and a long, in three alternating runs on a loaded machine:

| Comparison | ns |
| --- | --- |
| `equals`, which is wrong | 17-21 |
| `equals`, then the encodings | 61-64 |
| Chosen: components by method handles, and the encodings only for nested or custom types | 27-33 |

`Long` and `String` keys are compared as before. Skipping records that have the implicit `equals` would be free, but reflection cannot tell it from a declared `final` one.

## Times in PostgreSQL

`Instant.toString` omits a zero fraction, so `16:00:00Z` sorted after `16:00:00.500Z`.

| Option | Outcome |
| --- | --- |
| Text of a fixed width | Rejected: an upsert key would differ from that of the rows already in the table |
| A new `Column` type, staged as 8 bytes | Rejected: it breaks each sink's `switch`, needs a new chunk version, and a saved manifest names the old type, so a job with unpublished output could not resume on any sink |
| Chosen: a flag on the text column; chunks keep the text, and the publisher converts it | No stored format changes. The conversion takes 840-1,230 ns for each time on a loaded machine, in the publisher's thread |

A job that 4bcc293 had killed between saving and publishing halted with the `ALTER TABLE` statement for each table, and then published its staged rows.
`timestamptz` has microseconds, so a finer time halts instead of being rounded.

## Output tags and files

Tags were compared by identity, so records emitted to a second object with the same name were dropped. They are now compared by name. Two objects
with one name that both have consumers used to be two outputs, so that graph is refused instead of being merged.

`weir resume` read a job's files again only if a flag or the jar changed. It now compares them every time. A missing file is reported and keeps its
submitted content, because refusing would prevent a resume from another machine.
