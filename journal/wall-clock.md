# The stock Kafka clients and a wall clock that is set back

**Problem.** In the [independent check](independent-check.md) (finding 13), a worker's clock was set back one hour while it published with `--kafka-writer producer`.
The write waited for 69 s, until an unrelated fault restarted the job. The stock clients take their linger, backoff and timeouts from the wall clock.
The default reader and writer use a monotonic clock and were not affected.

**Decision.** Weir bounds each wait for a stock client by the monotonic clock, and then replaces the client.

- `ProducerWriter` sends each chunk, and waits for the last acknowledgement, on a virtual thread with a 30 s timeout.
- `ConsumerFetcher` wakes an overdue poll. Its probe of idle partitions now asks for the end offset, and replaces a consumer that leaves available records unfetched.

## Options

| Option | Result |
| --- | --- |
| Give the clients a monotonic `Time` | Only package-private constructors for tests take one. Not built |
| A watchdog that closes the producer after 25 s (`08db9ff`) | `close(ZERO)` joins the sender thread without a timeout, and that thread can be in a wall-clock wait for a silent broker. 25 s was also shorter than the delivery timeout that slow links had before |
| **Calls on another thread, with a timeout** (`aa1ce04`) | Chosen. A stalled sender thread is left behind until its clock catches up or its broker answers |

`weir run meter` under libfaketime, with steps of one hour, for 120 s a run on a loaded machine. Every run's output was exact.

| A step during | `d14d969` | `08db9ff` | `aa1ce04` |
| --- | --- | --- | --- |
| A write | Stalls | Resumes after 24 s | After 30 s |
| A broker outage, twice, with the consumer | Stalls | Replaced after 15 and 30 s | After 15 s each time |
| A wait for a silent bootstrap address | Not run | 3 of 3 stall | 3 of 3 resume 26 s after the last step |

The extra thread costs little. With `KafkaSinkBenchmark OUTPUT producer 3000000 262144 3`, three brokers and alternating runs on a loaded machine, the last checkpoint took
2.24, 2.23 and 2.12 s at `d14d969`, and 2.24, 2.25 and 2.15 s at `aa1ce04`.

The repository's tests do not change the clock. They reach the same timeouts with a silent broker and with a fetch that waits for an hour.
