# Ordered state

**Problem.** No state had a range scan. An interval join on `MapState.forEachEntry` did not finish 5 million events in 192 CPU-seconds, and a sort buffer in a list did not finish either.

## Options

| Option | Decision |
| --- | --- |
| Sorted rows in the store's tables | Not built. Rows are ordered by hash, in memory and in tables, so it needs a second index and a new table format. Removals would leave tombstones that a queue's first entry must skip |
| A tree of keys, with the values in a map | Not built. An export would have one row for each entry, but a scan costs a random read for each, and a small map two slots |
| A B+-tree with the values in its pages, over a value and a map | Built (`PageTree`). It inherits snapshots, eviction, rescaling, reads, erasure and the upgrade checks |

The root is a value state, so a map of up to 512 bytes is one slot of the key's row. Empty pages are removed and small ones merged, so nothing that was removed is ever read.
The last page of a level splits at its end, so ascending keys fill their pages. Pages keep their values encoded. An upgrade that adds enum constants adapts a codec inside the store,
so `TreePageCodec` remembers the adapted one.

## Page size

The first guess was 1,024 bytes. A profile showed that copies dominate: each level copies a map bucket, and then its page.
Task CPU time in µs for one key with a million 16-byte entries, single runs on a loaded machine:

| Page bytes | Queue step | Read and write | Scan of 100 |
| --- | --- | --- | --- |
| 256 | 4.5 | 4.4 | 9.5 |
| **512** | 5.3 | 5.2 | 7.4 |
| 1,024 | 6.5 | 6.3 | 6.8 |
| 2,048 | 7.2 | 7.1 | 6.4 |

## Results

`benchmarks/state/run access --workload ordered`, task CPU time with checkpoints, median and range of three runs, with other runs on the other cores. Every value read is checked.
A queue step reads and removes the first entry, and appends one.

| One key, µs | 100,000 entries | 10 million | 10 million (180 MB) in 32 MiB |
| --- | --- | --- | --- |
| Queue step | 4.5 (4.5 to 8.5) | 4.9 (4.9 to 8.4) | 6.5 (5.9 to 9.8) |
| Read and write of a random entry | 3.9 (3.5 to 7.0) | 6.4 (5.9 to 9.2) | Not measured |
| Scan of 100 | 5.4 (4.9 to 10.0) | 9.2 (8.3 to 12.8) | Not measured |

| A million keys with one entry | Value state | Map state | Ordered state |
| --- | --- | --- | --- |
| Read and write, ns | 83 (77 to 131) | 201 (196 to 306) | 252 (230 to 305) |
| Snapshot, MB | 8 | 9 | 9 |

**A small map misses the aim of a value state's cost.** It has the same single row, but takes three times the CPU time. Each call encodes its key and copies the page to the heap, where a value is read in place.

## What stands in the way

- A large map's read and write costs four to six times a hash map's 1.0 to 1.4 µs, because it copies a bucket and a page at each level. A cache of inner pages needs the identity of the selected key,
  and a search in place needs its rows. Both would move the tree into the store.
- A page that is only in the snapshot store blocks the task, because its identifier is known only from its parent. There is no prefetch.
- An export has pages in Base64, with their entries as text beside them. Single entries cannot be edited there.
