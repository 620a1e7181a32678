# The true lag, and a status that does not look healthy by mistake

**Problem.** The lag was the time since the trigger of the latest published checkpoint. A job that falls behind still publishes, so with one
slow worker it showed 17.5 s while output was 105 s behind. The histories lived in the leader's memory, a job with a broken sink had a green
badge, and the headline followed each half-second sample of the tasks.

## Where the age of a record comes from

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Record timestamps | They are the producer's clock, and often event time |
| One worker lists the end offsets at each checkpoint | Further broker requests, and the slow worker may be that one |
| Add that request to the check for new partitions | A sample every 5 s cannot resolve a 1 s interval |
| Each reader keeps the history of its partitions' ends | A recovery loses it, exactly when there is a backlog |
| **Readers pass on the last stable offset of each fetch response, and the leader keeps the history** | Chosen: no request, and nothing for each record |

The offsets travel in heartbeats. For each partition, the leader keeps a line of at most 32 points, and drops the point whose removal changes the
area under the line least. The lag is the time since the line passed the published offset. While there is a backlog, the leader stores at most 4,096 points every 2 s.

A new leader must place those points on its own clock. The stored document therefore holds the offsets of up to 16 workers' monotonic clocks,
and the first heartbeat of one of them gives the skew between the two leaders. Until then, or if none of them is left, the two wall clocks are compared.
`LagTrackerTest` changes the leader twice, with skews of up to an hour.

## Measurement

One run on one loaded machine: 200,000 events/s, 12 partitions, 3 one-core workers, a 10 s interval. One worker ran for 0.1 s in every 2.3 s,
for 90 s; then the leader was killed, and the worker was slowed for 40 s more. An outside meter compared the topic's ends with the visible commit records.

| Moment | Outside meter | Weir |
| --- | --- | --- |
| Slow worker, after 32 s | 29.2 s | 27.6 s |
| Slow worker, after 65 s | 50.2 s | 47.8 s |
| Just before the leader was killed | 69.5 s | 68.8 s |
| The new leader's first answer | 66.1 to 67.2 s | 66.2 s |

Over 203 one-second windows, the maxima differed by 0.7 s at the median and 2.6 s at the 99th percentile. The largest difference, 8.7 s, is a
publication that the two samplers saw in neighboring windows. Weir reads low, because it was sampled less often and a paused worker reads its responses late.

## Histories

They could have been part of the job record, which would lengthen the write that saves each checkpoint and the one that starts each recovery.
They have their own keys instead, written at the next tick with nothing waiting. The price is that a dying leader can lose its last tick's events.
Lost processes are found by comparing the members at two ticks, so one rule covers workers, standbys, the old leader and losses during a failover.

## Wrong guesses

- The first draft dated an idle partition's end by its last fetch response. An idle fetch waits for 4 s, so a burst would have looked up to 4 s too old.
  A drained partition's end now counts as current.
- Two unpublished checkpoints were taken as a slow sink, which is normal at a short interval. The rule is now 5 s since the save.
- A link on the page of a dead coordinator cannot survive a reload through storage alone, because the page itself does not load.
  A service worker keeps its six files. A browser installs one only on loopback or with a trusted certificate.
- The further metadata writes changed the simulator's schedules. One test then showed a race of its own: it damaged a job record while a
  write of the crashed leader was still in flight.

## The outside meter, while a broker is frozen

`weir lag` asked for all partitions' ends in one blocking call. A frozen broker stopped it, and it then dated the records that it had missed from the answer, which is too late.
It now keeps each partition's answers apart, waits for none, and counts a record's age from the last request that did not see it. Every sample is therefore an upper bound.
That adds one sample interval to earlier figures, so the interval was halved to 50 ms.

**A wrong guess:** that the admin client finds a new leader. It kept the cached one, and the meter reported 15 s for a freeze that cost 5 to 9 s. A timeout now replaces the client.

Under a backlog that grew from 4 to 39 s at a 2 s interval, `weir status` was 0.5 s above to 1.2 s below an independent meter, whose figures are the maxima of seconds that end up to 1 s later.
