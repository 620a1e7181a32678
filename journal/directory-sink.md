# Directory sink

## Fencing

**Problem.** A paused publisher must expose nothing once its successor has opened, and must not block it.

| Option | Outcome |
| --- | --- |
| Check the epoch, then rename | A pause between the two defeats it |
| A file lock | A paused process keeps it |
| The successor renames the old session's directory | The first plan. A rename that has already resolved its source directory, in the kernel or in an NFS client's cache, would still succeed. Found by reasoning, not reproduced |
| The successor deletes the old staged files in place | A concurrent rename could expose a partly deleted checkpoint |
| **The successor renames each staged entry to trash, then removes the empty session directory** | Chosen. Both renames compete for one directory entry, so exactly one succeeds |

## Finding the last commit

Listing 100,000 checkpoint directories and reading the newest record takes 80-94 ms of CPU, once for each session. A pointer file would be faster, and would let consumers
delete the newest checkpoint, but it cannot change in the same atomic step as the rename. Rejected.

## Compressing staged chunks

CPU for each billing row to encode it, checksum it, write and sync it to a local file, and read it back; three alternating runs on a shared machine:

| Chunk | Bytes | CPU, ns |
| --- | --- | --- |
| Plain | 138 | 282-361 |
| LZ4 | 36 | 454-547 |

Wrong guess: LZ4 would pay for itself on a local snapshot store too. It loses about 170 ns for each row there. It was kept because staged output crosses the network twice in a cluster, where
102 bytes cost about 1,500 ns for each crossing at the 67 MB/s of a one-core node (computed, not measured), and because the limit on staged output then holds 3.8 times the rows.

`SinkBenchmark DIRECTORY`, in the module's test sources, publishes 2.7 to 6.9 million rows/s through one shard, syncs included.

## A deleted newest directory

**Problem.** The checkpoint directories were the only evidence of publication. If a process died between the rename and the metadata write, and a consumer
removed that directory, the output ended at the previous checkpoint, and the job published the same rows again.

| Option | Outcome |
| --- | --- |
| Write a pointer file after the rename | The same window remains, only shorter |
| Write an intent file before the rename | A fenced transaction leaves the same files as a published and deleted one, unless fencing also updates the intent, which is again two steps |
| **Commit by renaming a marker that contains the checkpoint directory, then rename that directory out** | Chosen. The second rename has one source, so it happens once, whoever performs it. It costs one directory and two syncs |

With the marker the job could also continue without the newest directory. It halts instead, because the commit record is in that directory, and a
missing newest directory may be a loss that no consumer has seen.
