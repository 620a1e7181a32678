# The fixed costs of a live job

**Problem.** The live meter job did about 0.3 million events per CPU-second at 200,000/s, against a target of 0.9. The guess was that costs which do not depend on the rate are over half, and easy to remove.
They are about 40% without compilation, and no part of them exceeds a tenth. **All targets are missed, and after five minutes the changes gain nothing measurable.**

## The account

Four workers with 16 tasks at a 1 s interval, from `/proc`, at `7c68a8a9`. The machine was quiet for the load, and busy for the idle cluster. Times are ms in each second, and wake-ups are for each second.

| Threads | 200,000/s, after 150 s | Wake-ups | No input, after 45 s | Wake-ups |
| --- | --- | --- | --- | --- |
| Tasks | 142 | 142 | 22 | 52 |
| Snapshots and publication | 133 | 210 | 36 | 111 |
| Compilers | 109 | 109 | 91 | 138 |
| Control | 29 | 144 | 40 | 130 |
| Fetchers | 26 | 122 | 11 | 19 |
| Network; timers | 20; 13 | 157; 151 | 7; 9 | 24; 65 |
| Coordinator; ZooKeeper | 32; 18 | | 54; 27 | 250 each |
| **All** | **528** | | **315** | |

The kernel has an eighth of that. A wake-up with its work takes 0.1 to 0.2 ms, and as long with only the first compiler, so it is probably bound by cache misses and not by instructions.

## Changes

Each ran beside its predecessor on a machine with a load average of 25 to 60, once.

| Change | Without and with it |
| --- | --- |
| The leader renews its record without a read. It also read that record four times a second, to find a leader to connect to | ZooKeeper's requests: 24 and 7 a second. Coordinator and ZooKeeper: 63 and 41 ms |
| A reader omits one fetch of three while its fetches take at most 50 ms and the barriers are punctual. The last fetch is still 100 ms before the barrier | Fetchers of two workers: 20 and 16 ms, before the condition on barriers |
| A tree in memory is merged from 2.75 entries for each row, not from 2 | Merging took 3 to 6% of a worker in the runs that had it. `StoreCostTest` uploads 4.30 and 2.85 MB |
| The exchange's coalescing timer runs on the network thread | Network and timers of three workers: 48 and 44 ms |
| Rarely run code is compiled sooner, and optimized later | Compilers from 60 to 90 s: 168 and 105 ms. From 300 to 345 s: 40 and 51 ms, so a part is only postponed |
| A staged row has one capacity check | 4.5 and 4.1% of a worker at 250,000/s |
| Snapshots are planned without `String.format`, regular expressions and a quadratic search | Not timed alone; they had about 1% |

The merges were found in a log of their inputs. If each round of readings has another order, a tree has two entries for each row just before retirement drops the earlier round.
A merge at that moment leaves a run with all rows, which causes the next merge, and so on. Some tasks stayed in that cycle for minutes. A restore may now read up to 2.75 entries for each row before a merge begins.

## Whole runs

`7c68a8a9` and `c4813151`, which also has other work on the exchange and the task loop, with `--skew 0.01` and verified output. They ran in turns on an idle machine, but the four scenarios ran at once on disjoint vCPUs, and the drain was a tenth slower than in earlier runs alone.
In the first and third run of `7c68a8a9` the vCPUs waited 4 and 9 s for the host, against under 1 s in the others, so its second run is the fair one.

| Thousand events per CPU-second | `7c68a8a9` | `c4813151` | Against the second run | Target |
| --- | --- | --- | --- | --- |
| 200,000/s, from 60 to 90 s | 256, 299, 268 | 352, 345, 356 | +18% | |
| 200,000/s, from 300 to 345 s; all six at once on 4 vCPUs each | 380, 400, 372 | 392, 392, 381 | None | 900 |
| 1 million/s at 1 s, from 60 to 90 s | 550, 632, 544 | 668, 640, 690 | +6% | 1,500 |
| Drain | 2,030, 2,084, 1,906 | 2,116, 2,033, 2,262 | None | 3.3 times Flink |
| Cores at 10 events/s, from 60 to 90 s | 0.27, 0.25, 0.26 | 0.18, 0.18, 0.17 | -30% | Nearly none |

The worst lag did not change. At 10 events/s the median was 0.11 to 0.16 s before and 0.26 to 0.41 s after; the cause was not isolated.
After five minutes, the threads of ZooKeeper and its client and the timers saved about 0.7 of 23 CPU-seconds, and the compilers and the network took that back.

## Each step and its floor

A profile of one worker at 250,000/s on the loaded machine, in ns for each event, before the change of merges. The floors are those of a prototype on one thread, without transactions, retirement or recovery.

| Step | Weir | Floor | Bound by |
| --- | --- | --- | --- |
| Fetch, CRC, LZ4 | 64 | 101, with all its wake-ups | Kafka's client |
| Decode | 33 | 19 | An object for each record |
| Clock, screen, shuffle and record loop | 70 | 16 | A chain of calls for each record |
| State lookup | 52 | 54 | Memory |
| Function and feeders | 81 | 31 | Marks and the dirty set |
| Find and copy the changed row | 109 | 26 | Three cache misses |
| Callback and staging | 165 | 36 with the next | Instructions; no method has a tenth of it but the row's encoder |
| Sort and encode the snapshot | 166 | | Two more passes over the copied rows |
| Kafka records | 172 | 69 | The matches that keep a row at 36 bytes |
| Kafka requests and the commit | 70 | 14 | Kafka's client |
| Upload and local copies | 35 | 16 | The kernel |
| Merging; control and timers; compilers and collector | 80; 65; 125 | | |

Only the fetch and the lookup are within 1.5 times their floors. The prototype's change buffer, unsorted change files and loops over columns were not built.

## What failed

| Idea | Result |
| --- | --- |
| C2's threshold at 50,000 or 200,000 calls | The compilers of two workers fell from 63 ms to 23 and 16, but the workers together used 4% less and 6% more. Code with profile counters made a fetch a third dearer |
| Only C1 for Kafka's client, Netty, Jackson and the control code, reached ten times sooner | 1 to 5% less for some minutes. Jobs may call such libraries for each record |
| Huge pages for `malloc` | 308 against 302 ms |
| Compressed references and the default alignment; inlining in C1 | 112 and 109 against 113 ms, within the noise |
| The new thresholds in a drain | 53.8 and 54.4 against 54.0 CPU-seconds |
| Sorting the changed rows by address before their copy | The copy fell from 7.8 to 6.4%, and the sort took 0.7% with vector instructions, in the barrier's step |
| No thread for a task without output rows | Not timed; it saves 4 to 12 of a worker's 20 dispatches in a checkpoint. With it, 4 of 150 seeds with several sinks stop the job at a full backlog, where the last checkpoint may exceed the limit and the checker refuses that |
| The guess that one full snapshot starts the cycle of merges | A test with rounds in one order showed no merge |
