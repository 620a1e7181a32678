# The rewrite of the exchange dropped a test and loosened bounds

**Found by** a review of the history. This check is by a developer who wrote none of the changes. All times are simulated.

**Credits after an overload.** 5a245bd deleted the test that a sparse channel needs at most 10 credits in 100 s, also after an overload.
`ExchangeTest.sparseLoadNeedsFewCreditsAlsoAfterAnOverload` restores it, with 5 records a second for each worker.

| Workers | Checkpoint interval | Credits in 100 s before | After |
| --- | --- | --- | --- |
| 2 or 20 | 250 ms | 0 | 0 |
| 200 | 1 s | 0 | 0 |
| 2 | 1 s | 352 | 340 |
| 20 (not in the test) | 1 s | 5,437 | 5,820 |

An overload thus has no lasting effect. The limit of 10 for each channel does not hold where the interval exceeds the flush period, because each periodic flush
requests credit on purpose, to find a receiver that has become slow. That costs frames, and changes no result.

**The slow link.** ed42d77 restored the original bound: 95% of the input rate after the delay grows to 200 ms each way. That [found a fault](exchange.md#mistakes), which it fixed.
It also restored the 80% for saturated receivers behind such a link, which 41b9cdc had lowered to 70%. The deleted tests had no such case.

**Still narrower.** The bound of 300 ms for saturated receivers has four examples, and had 40 random ones. Of eight further points in the former range, all kept 95% utilization and seven met the bound.
The extreme one, 16 workers at 312 records a second, took 305 ms. The model now measures a whole alignment in steps of 5 ms, and formerly one queue.
