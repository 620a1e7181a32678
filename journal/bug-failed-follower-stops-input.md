# A failed follower in the worker's zone stopped its partitions

**Found by** an independent test of broker faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A silent follower restarted the job 11 times in a minute (`brokers/silent-follower-crashes-fetcher`) | The return to the leader changed the map of brokers during its iteration | The loop takes a copy |
| With the stock consumer, nothing was read (`brokers/consumer-reader-stays-on-silent-follower`) | The replacement of a stalled consumer kept `client.rack`, and was redirected again | It has no rack for 10 minutes |
| One damaged byte on a follower halted the job at each resume (`brokers/corrupt-follower-halts-job`) | The task checks batches, and does not know their replica | The fetcher checks the CRC and base offset of a follower's batches. The consumer halts only without a rack |

**Cost.** A second CRC of the bytes from followers.

**Test.** `FailedFollowerTest`. The first fault also needs a certain order of a hash map, so only its case shows it reliably.
