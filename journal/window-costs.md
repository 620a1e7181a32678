# Costs of windows and strings that grew too fast

**Problem.** Ported jobs showed three. A sliding window read all of its panes for each result, also the empty ones. Each pane that arrived decoded and rewrote its window's whole accumulator,
which is quadratic for a set. And a job that updated a string of 16 KB spent 61% of its time in the search for unpaired surrogates.

## Results

`benchmarks/state/growth`, CPU-seconds of the whole process, of which about 3.5 are its start. Median and range of three alternating runs, with the other cases on other cores. Each run's sum of rows is checked.

| Case | Before | After |
| --- | --- | --- |
| 1 h by 1 s; 100 records, 100 keys | 85.5 (79.4 to 88.9) | 6.8 (5.6 to 7.5) |
| 1 h by 1 s; 100,000 records, 50 keys | 180 (168 to 198) | 7.3 (5.9 to 9.2) |
| A set in a tumbling window; 0.5 million values, checkpoints every 200 ms | 7.9 (5.2 to 8.3) | 5.2 (4.4 to 6.1) |
| 5 million values | 58.1 (46.3 to 65.9) | 18.3 (18.3 to 22.7) |
| 20 million values, every 1 s | 274; two runs exceeded a timeout of 120 s | 70 (47 to 77) |
| A set in a session; 0.5 million values, every 200 ms | 7.9 (4.6 to 8.3) | 5.5 (4.2 to 6.2) |
| 5 million values | 49.4 (48.0 to 52.6) | 18.2 (15.3 to 22.1) |
| A million updates of a 16 KB string | 73.3 (71.8 to 77.0) | 26.3 (25.7 to 30.0) |
| A tumbling count of 20 million records with a million keys, as a control | 34.2 (33.7 to 38.9) | 26.7 (24.0 to 32.1) |

Each case exercises one of the three changes. The control has no reason to be faster; its neighbours were lighter. Without the start, ten times the values now cost about nine times as much.

## Sliding windows

| Option | Decision |
| --- | --- |
| Panes in ordered state | Not built. It skips empty panes, but a dense key still merges 3,600 for each result, and saved panes would need a migration |
| Two stacks, with a merged suffix for each pane | Not built. It has constant time, but stores a set once for each pane |
| Groups of 8, 64 and 512 panes | Built (`PaneTree`). About 28 reads for each result, and each record is stored at most five times |

With groups alone, 2 million results took 30.9 CPU-seconds on a loaded machine, mostly in cache misses, because timers visit the keys in turn. Keeping the merged tail in the key's row gave 22.7.

Saved panes keep their state and format. A key without the value `panes.grouped` builds its groups at its next timer, whether it is new or was saved earlier, so there is no migration code.
That costs one read of each pane, once in at least as many results.

## Large accumulators

An accumulator above 1 KiB becomes a part in an ordered state, and the window continues with an empty one (`AccumulatorParts`). Parts are merged when the later ones reach the size of the first.
A list of parts without merges would grow with the input, not with the distinct values. The threshold adds twice the size of an empty accumulator, so a sketch of fixed size never has parts.

A merge that copies its first argument still costs that copy for each part. Each result of a sliding window still decodes its whole set. A large `AggregatingState` is unchanged, because it returns its accumulator at each call.

Jobs of revision 2600439c with each of the three kinds of window were killed partway, and continued on this code at another parallelism with the expected sums.

## Strings

`String.getBytes` writes `?` for an unpaired surrogate, so the bytes are right if they have no more question marks than the text. The first version counted them in a Latin-1 copy,
and that copy was 15% of the profile. `Utf8` now counts them in eight bytes at a time.
