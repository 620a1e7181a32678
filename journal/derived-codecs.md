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
