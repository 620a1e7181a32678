# Why the first checkpoint of an attempt was late, slow and small

**Problem.** On [128 workers](time-breakdown.md), most attempts triggered 1.0 s after their last restore, and that checkpoint took four times as long to save. Worst lags were 12.1 s through a silent worker,
11.1 s in a rolling restart and 9.1 s in an upgrade.

**A wrong guess:** that the schedule waits for an interval. It triggers when [each partition has replayed its target](rollback.md), and the second was only its fallback. Some partition always missed the target.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A worker that is new to the job began with a window of 16 KB | When restarted workers got their tasks back, 5% of the sources read at most 16 to 920 records in the first second, and some none for three checkpoints. The 12.1 s began with such a switch | Workers report their last windows with their restore, and all start with at least the median |
| An upgrade dropped all windows | Its first checkpoints had 0.26, 1.2, 3.8 and 10.6 million records | They are kept for the job, by the function's name |
| A steady window is half a second of input, and the target is two | Sources had no credit for 0.3 to 0.4 s | Until the first barrier, an inherited window counts four times |
| The sums of the first tasks to pass the barrier filled the second shuffle's window | On one worker, two tasks were aligned after 79 ms. The other three had no credit for 730 ms | After the trigger, the window counts four times for tasks that have yet to pass the barrier, unless the link is saturated |
| All readers asked the first broker for metadata at once | See below | They ask the known brokers in a random order |

In the [model](backfill-credit.md#the-model), 16 of 128 workers are new, and each source replays 2.1 s of input. The cells are milliseconds until all have done so, plus those of the alignment, for three seeds.

| Windows at the start | Without credit for the alignment | With it |
| --- | --- | --- |
| Initial, as in an upgrade before | 2,670 + 430, 3,560 + 360, 3,050 + 145 | The same |
| Each worker's own, as before | 1,780 + 415, 2,010 + 250, 2,210 + 330 | 1,780 + 300, 2,290 + 305, 2,180 + 325 |
| At least the median | 860 + 615, 820 + 885, 510 + 620 | 750 + 395, 770 + 255, 660 + 375 |
| Twice that | 340 + 385, 430 + 220, 540 + 340 | 560 + 25, 410 + 305, 600 + 405 |
| **Four times that** | 10 + 255, 10 + 320, 60 + 550 | 10 + 255, 10 + 320, 60 + 295 |

The model's sources take no time. **The cost:** if the job was saturated, or its tasks are much slower after the restore, four times as much is ahead of the first barrier, up to the replay target.

## One second for a connection

On 200 one-core workers with those changes, no source lacked credit before the first barrier, but recoveries still triggered after 0.72 to 1.04 s. All but 3 to 7 partitions had reached their targets.
The three whose logs were read waited about 0.9 s for their first fetch, from the same broker. In one recovery, that broker got 254 metadata requests, the next in the list 123, and each other about 90.

That fits an overflow of its accept queue, which holds 50 connections, and a repeated SYN. The kernel's counter was not read, and the gain of the random order is not measured. `deploy/hosts` also raises the queue to 4,096.

## The time of the trigger

It stays. The lag is that of the slowest partition, so a checkpoint in which one partition has read nothing lowers no lag, and delays the next. With each partition at its target, the two peaks were balanced:
8.5 s and 8.0 s before the first two publications of one recovery, and 6.9 s and 7.0 s of another. A smaller target would raise the second, and a larger one the first.

## The pace, and the size of the target

At `bc513d5b`, six of fourteen attempts on 128 workers still ran into the fallback of 1 s. The first snapshots' records show which partitions were short, and suggest three causes:

| Cause | Evidence |
| --- | --- |
| **The pace.** A partition may lead the slowest by 1 s of event time, and each advance is a message over two hops | After a change of leader, the largest partition had read 23,000 of about 36,000 records, and was busy for 36 ms and without credit for 66. The target was 1.5 s of input |
| Credit | In three attempts, sources waited for 0.9 to 1.0 s |
| A worker that had just started | Its sources were busy for 0.13 to 0.25 s with 3,000 to 9,000 records, for which the median source needed 7 ms |

Two changes follow from that:

- **A partition ignores the pace until it has its target.** In the simulator with 128 workers, a fetch of 100 ms and a target of about 3 s, the first trigger came 470, 465 and 473 ms after the start before, and 307, 304 and 305 ms after. The rest is three fetches.
- **The target follows the longer of a save and a publication, not their sum.** The two overlap, so that is the time between two publications. At that size it halves the target, and with it the replay, the credit that it needs and the first publication.
  The second checkpoint used to take all the rest, up to 8.4 million rows, which would only have moved the peak. It now covers twice the first. `ReplayTargetTest` checks both sizes. **Its gain in lag was not measured by itself**: on one machine the publication is so much the longer step that the target hardly changes.

**A wrong guess** was that the pace alone explains the second. In the simulator it showed only once fetches took time, because sources otherwise finish before the first pace arrives.
