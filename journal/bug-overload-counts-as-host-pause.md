# An overloaded machine counted as a host's pauses

**Found by** the developer of [the rule for starved workers](slow-workers.md#rules), minutes after it was committed. No release had it.

**Symptom.** With 24 workers on 3 cores and no fault, the job restarted seven times in 110 s: "its host has paused it for 76% of the last seconds".

```sh
bin/benchmark slow --workers 24 --cores 3 --worker-pause 0s --worker-memory 700m --rate 150000 --meters 600000 --warmup 5s --duration 35s --checkpoint-interval 1s
```

**Cause.** A thread also wakes up late while it waits in the run queue. Two guards were meant to cover that: the process must use little CPU time, and half of its peers must be faster.
But each of 24 processes gets little, and a busy worker's thread waits far longer than an idle one's.

**Fix.** `PauseMeter` subtracts its thread's wait in the run queue, and all time in garbage collections. In the same overload, at 100,000 events/s for 25 s, each worker had 23 to 39 s of the first, 3 s of the second and 1 to 2 s of pauses. None was excluded.

A hypervisor has a similar effect: it delays every wake-up, so short sleeps overstate what it takes. Where steal time explains a third of the delay, that figure now applies. This was found by reading, and not reproduced.

**Test.** `PauseMeterTest`.
