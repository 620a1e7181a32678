# Visiting a large list or map

## Problem

One key had 5 million values of 100 bytes, with 64 MiB of state memory. `forEachValue` blocked its task, and so all checkpoints, for almost a minute.

A list is a hashed map from index to element, so consecutive elements are in unrelated buckets. In a profile of the visit, 88% of the time was in `RunLookup.findEntry`:
31% read blocks, and 22% read table indexes again that the cache had evicted. Decompression was not the cost, because these values are random.
A map's buckets were visited in their stored order, but each was a lookup of its own, and became a row that evicted another.

## Options

The stored layout had to stay. The first four options were rejected by calculation, and not built.

| Option | Result |
| --- | --- |
| Keep the last block of each run | It helps a map only, and each bucket still passes the Bloom filter of each run |
| Sort the lookups of a window of elements | A window of 8 MB has 80,000 elements in 130,000 blocks, so most lookups still read a block of their own |
| One scan for each window | 65 scans of 530 MB |
| One scan that distributes the elements to ranges of indexes | It needs no merge, but elements of uneven size can make a range exceed memory |
| **One scan of the buckets; for a list, also an external merge sort** | Chosen. Memory does not depend on how sizes are distributed |

`BucketScan` starts with lookups, and opens a cursor only once they have cost about as much as a scan would. So small maps, and maps with few evicted buckets, behave as before.
A collection of up to an eighth of the rows' budget becomes rows, so that a second visit reads nothing; such a list needs no sort.

An upload can end during a visit. Rows that the cursor's runs lack may then be evicted, so the cursor is reopened. Without that, all six seeds of
`CollectionVisitTest.matchesModelThroughChangesAndUploads` fail.

The sort's file is on the cache disk, which may be full or damaged. Each element has a checksum, and after any failure the visit continues with lookups from the same index.

## Results

The time of the visit, measured in the job's function, with `--cores 2 --parallelism 2 --state-memory 64m` and a heap of 512 MiB. Each of three rounds ran all four jobs at once, on 12 reserved vCPUs of a busy machine.

| Visit | Before, s | After, s |
| --- | --- | --- |
| Map: the scan alone | 9.8, 11.9, 9.7 | 2.0, 1.7, 1.8 |
| List: the scan and the sort | 50.6, 56.1, 50.7 | 4.6, 4.1, 4.2 |

The clear that follows takes 1.1 to 1.4 s in both versions. In one run of each job without reserved cores, the highest lag in the progress lines, which are 2 s apart, was 3.0 s for the map and 7.4 s for the list.
In the test, a list of 100,000 elements had read 358 MB of blocks; it must now read less than 6.4 MB.

Of the list's remaining time, 42% is the merge, 20% writes sorted segments, 15% checks each bucket for a newer row, and 14% scans the runs.

## Not done

The call still blocks its task. A list for which the disk cache has no free space is visited with lookups, as before.
