# Codecs derived from records

**Problem.** A first job should need no serializer. The derived encoding must be valid for keys, survive a new field, and cost about
as much as a hand-written one.

## Speed

Each type's writer and reader is one tree of method handles, called with `invokeExact`. The handle is a field, not a constant, so the
call is indirect, like a call through `Codec` itself. HotSpot customizes a frequently called handle, and then inlines the whole tree without boxing.

`CodecBenchmark`: CPU time of one write and one read of a six-field record with a string, in alternating rounds of one run. The machine, a
shared AMD EPYC guest, had a load average above 70, so compare within a column.

| Round | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Derived, ns | 97 | 70 | 43 | 62 | 71 | 75 |
| Hand-written, ns | 117 | 116 | 56 | 59 | 67 | 67 |

After warm-up the derived codec takes at most 12% longer, which is within the noise. Hidden classes with constant handles, generated
bytecode and an annotation processor were therefore not built. Row and input formats use boxing getters: encoding JSON costs far more.

## Encoding

| Decision | Alternative | Why |
| --- | --- | --- |
| A record starts with its field count | A schema version for each snapshot | Old and new values coexist in the store indefinitely, so each value must describe itself. It costs one byte, also for nested records |
| No field tags | Protobuf-style tags | Tags would allow removal and reordering, but cost a byte and a branch for each field |
| Fixed-width `int` and `long` | Varints | A changed counter keeps its size, so the store updates its row in place |
| A presence byte for every reference | Only for `@Nullable` | A new field is null in old values, and must be writable again |
| No `Map` or `Set` | | Their iteration order would give equal keys different bytes |
| The schema has field names but no class names | | Swapping two `long` fields is refused, while renaming a class is not |

An enum is stored by ordinal, and its constants are in the schema, so even an appended constant is refused. Accepting that is safe,
and is the first extension to make.

Each codec later became a hidden class with constant handles after all, because a record that a call returns is always allocated; see plain-job.md.

## Decimals, dates, UUIDs and nested values

**Problem.** A rating job had to count money in millionths, and could not read or write an invoice with lines.

| Decision | Alternative | Why |
| --- | --- | --- |
| A decimal or a map is refused in keys | Strip trailing zeros and sort entries in the codec | One codec serves keys and values, and a value must keep `12.50`. A second, normalizing codec would hand the function a key that differs from its record, and the upsert key, the Kafka key and `numeric` would each need the same rule |
| The new columns are text with a `TextType`, as `Instant` already was | A `Column` subtype for each | Upsert tables, spills, sharding and the Kafka chunk already carry text, and needed no change. A sink of a user still compiles. The cost is a string for each value |
| Lists, maps and records are `jsonb` | Native arrays for lists of scalars | One rule, and the same text in all sinks. `jsonb` turns `-0.0` into `0.0` and refuses `\u0000`, so those halt before the checkpoint is saved |
| No JSON column is a key | Allow lists of strings | `jsonb` equality is by number value, and its index entry has no size that the encoder can check |
| Output sorts a map's keys | Iteration order | `Map.of` iterates differently in each JVM, so a rerun would give other rows |
| A nested input value keeps its bytes, and is parsed when the format asks | A tree of values | The flat fast paths stay as they are, and a field that the job ignores allocates nothing. A value at depth n is skipped n times, and n is that of the Java type |
| 1,000 digits, counted from precision and scale | A limit on the text | `1e999999999` has 11 characters and a billion digits. The text is limited too, because parsing is quadratic |

## A new enum constant

An enum was stored by ordinal, so only an appended constant was safe. Storing names or their hashes would have changed the stored bytes, and old values would still
have needed the old list. Now the schema's list is the stored numbering: an upgrade appends new constants to it wherever they are declared, and the codec is derived again with a
permutation. A job whose declaration equals its stored list keeps the same codec object.

The first plan took the saved list from the task's own state root. That is wrong: a task without data has no root, would number by declaration, and a later rescale would
merge two numberings. The list therefore comes from the manifest, through the deployment. `StateUpgradeTest` rescales from 1 to 16 to 1 for that reason.
The second plan wrapped each function's factory to adapt its codecs. The operator's class is copied for each factory class, so all functions would have shared one type profile.
The store adapts them instead.

## Dropping a state

| Option | Why not |
| --- | --- |
| Remove the slot at each key's next record, like a migration | Idle keys keep their data for ever, and every record pays |
| Rewrite all rows when the task starts | For state beyond memory, it blocks the start and has no memory bound |
| Filter in ordinary compactions only | The oldest run of a quiet job is never merged, and rows in memory would write the slot again |

Chosen: entries are filtered on their way into memory and in compactions, and the restored runs are merged once without a budget. A time map's runs are simply left out.
The state's descriptor stays in the root until that merge is adopted, which makes the removal resumable with no new stored field. The manifest keeps the name for good,
because it cannot know that every task has finished, and a new state of that name would otherwise find old data.

## The hot list

With 5 million list elements and 64 MiB of state memory, checkpoints still stopped for 62 s, which looked like the slow `clearValues` that bounded-memory.md describes.
Without the `forEachValue` before it, the stop was under 5 s. A list is a map from index to element, so a visit in order is one cold lookup for each element, about 12 microseconds.
The guess that only a new stored layout could help was wrong; see [collection-visits.md](collection-visits.md).
