# Windows

**Problem.** Tumbling, sliding and session windows need lateness that is the same on every run, also when chained, with no new runtime
primitive. A window is a function, a combiner and a keyed function.

## Lateness

Lateness by the job watermark depends on timing. A record's own watermark does not, and is never below the job watermark, so
"late if the window could have fired" is deterministic and safe. It is decided before the combiner, which keeps only the lowest watermark.

- **Sliding.** A record is late if its first window has ended, and then counts in none. Adding it to the windows that are still open
  was rejected: one pane serves all of them, and whether the earlier ones have fired depends on timing.
- **Sessions.** A record is late if its time is below its watermark. Flink's rule, late only if the merged session has ended, depends on
  which sessions have already fired.
- **Chains.** A result is emitted by a timer at exactly the window's end, so it carries the watermark `end - 1`.
- **Unconsumed late records** refuse the graph. Dropping them by default would lose input silently, and halting at the first one would
  show the mistake only in production.

## One pre-aggregation for all three

The first plan shuffled raw records for sessions. But all records of a key within one aligned interval of length `gap` are less than `gap`
apart, so they are in one session. That interval is a pane, as the slide is for sliding windows, and a pane with its lowest and highest time
is all that is shuffled. Windows therefore need no codec for their input, and every aggregate must merge; order-dependent logic belongs in a keyed function.

## State

- Panes are map entries, read by point lookups. Scanning the map would be quadratic when a stalled partition lets future panes pile up.
  Each result first cost `size / slide` lookups, hence the limit of 3,600; [window-costs.md](window-costs.md) replaced that.
- A key's open sessions are one value, with one timer at or before the first end, which is moved only when it fires. Extending a
  session deletes no timer. The cost is linear in the key's open sessions, as in Flink.
- Size, slide and gap are part of the state's schema. Otherwise an upgrade that changed them would merge panes of another alignment.

`WindowPropertyTest` compares random chains of two windows, over disordered partitions and through failures, with a plain model.
