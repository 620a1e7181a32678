# Closing aligned windows in bulk

**Problem.** A close cost about 6 µs of CPU time for each meter, with the opening of the next window. The target was 1.2 µs, and **it is missed**.

The profile corrected the guess that timers were most of it. The 6 µs are those of a process's **first** close, and over half of them are the JIT and code that is not compiled yet.
A later close took 3.2 µs, in a dozen parts, of which a timer's row was about a quarter.

## Options

| Option | Verdict |
| --- | --- |
| A new call that scans all keys at a window's end | Not built. It costs as much for an idle key as for an active one, and reads all state that is not in memory. Old jobs would need their timers beside it |
| The window's end as a slot of the key's row | Not built. All 60 snapshots of a window would copy it, and finding the keys still needs the scan |
| A window state that is stored by time, with its values in the list | Not built. It needs lookups, eviction, export and a migration of its own, and a silent meter's latest window is still in its row |
| **One list of keys for a timestamp, behind `registerTimer`** | Chosen. No job and no stored format changes, so the built-in windows, saved jobs, rescaling and import get it as they are |

The list still has an entry for each key. Registering, storing and merging it costs about 0.35 µs, which is all that a scan could save beyond it.
The trailing watermark and the memory budget count the same records and changed bytes as before.

## Measurements

One thread drove `MeterFunction` and a store with 300,000 meters, 15 snapshots a round and no sink. Each figure is the median of 7 warm closes, in ns for each meter beyond the steady rounds.
The variants ran side by side three times, at a load average of 60; the columns are the medians of those.

| Variant | Sum | Records | Firing | Copy | Sort, encode | Compaction | Uploaded bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1,720, 1,702, 1,559 | 459 | 483 | 44 | 421 | 267 | 70 |
| The store's changes | 1,246, 1,379, 1,541 | 414 | 301 | 73 | 417 | 196 | 66 |
| And the previous window as a value | 885, 988, 984 | 274 | 201 | 24 | 277 | 165 | 48 |

The store's changes are the list, a time map that is sized for it, a sort that skips the shared time, and word-wise comparisons without a Bloom filter for timers.
In one pair of whole-worker profiles, the list cut registering from 213 to 40 ns. Single runs with and without the last change had 199 and 322 ns of compaction, at different loads.

`bin/benchmark live --workers 1 --cores 8 --skew 0.01 --seed 7 --meters 600000 --rate 750000 --checkpoint-interval 200ms --warmup 27s --duration 59s -- --parallelism 4`
ran in turns on an idle machine, with verified output. It preceded the fix of the row's size below.

| | Before | After |
| --- | --- | --- |
| First close, ns for each meter | 6,874, 4,602, 6,331 | 7,732, 7,577, 7,019 |
| Second close | 3,175, 3,627, 2,535 | 1,866, 2,017, 2,144 |
| Worst lag, s | 0.92, 1.02, 0.76 | 0.72, 0.71, 0.71 |
| Thousand events per CPU-second | 574, 573, 654 | 544, 640, 573 |

After that fix, one pair with 500,000 meters ran side by side at a load average of 50: 4,399 and 2,482 ns before, and 5,154 and 1,813 after.
So a later close costs 27 to 36% less, and **a first close about a sixth more**; the cause of that was not isolated.

With `--warm-up`, a first close of 500,000 meters took 3,298 instead of 6,331 ns, and 2,583 once the warm-up's readings had varying energies, gaps and duplicates; one run each, side by side.
With `--state-memory 16m` for 250,000 meters, a run with two closes took 71, 71 and 78 CPU-seconds before, and 73, 69 and 91 after, side by side at a load average of 60.

## What failed

- **The previous window with three longs.** By my count a row had 126 bytes, but it had 132: I forgot that each record has a header. Every row then moved once, in the first close, and took 192 bytes instead of 128.
  Only the profile of a first close showed it. The value now has two ints, and a larger window stays in the map.
- **Reading gains from profiles of a busy machine.** The noise of the unchanged steps exceeded the close. The single thread above was needed to rank anything.

## What stands in the way

- **The JIT.** A first close discards about 100 compiled methods, and compiling takes 1.1 to 1.5 s for each worker, whatever its number of meters. The target allows 0.9 s in all for 750,000.
- **The usage row** takes about 0.35 µs to stage and publish. Its bytes did not change, so neither did the time of its publication.
- **Merging timer runs**, 0.17 µs. Without it a restore would read a run for each checkpoint of the window's first 15 s, which is a poor trade for 3 ns an event.
