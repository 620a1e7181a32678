# A fetch quota delays the recovery of a Kafka sink

**How it shows.** A job is killed during a transaction. Under a fetch quota of 20 kB/s, its recovery publishes nothing for over 45 s.

**Cause.** `PartitionLogReader` fetches the first and the last batch of the aborted transaction in each partition, and Kafka throttles for their size. It needs only their headers, but a fetch returns at least one whole batch.

**Open.** Fetching one batch at a time after a throttle still published nothing in 45 s, and was removed. A broker sends no response above ten seconds of the quota, here 200 kB, and a batch may have 1 MB.
The list of aborted transactions gives the range without a batch, but does not show that no other producer has committed within it, which [the rule](kafka-publication-rule.md) needs. Small first and last batches would do, at two more requests for each partition of every commit.

**Test.** The expected failure `kafka/fetch-quota-blocks-sink-recovery`. It first killed the job in a checkpoint of 500 ms, whose size follows the machine's speed, and passed on a heavily loaded machine.
The aborted checkpoint now covers all input. That failed on 26 cores and on 2, and its control passed.
