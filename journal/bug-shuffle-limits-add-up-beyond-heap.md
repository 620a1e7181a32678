# Each shuffle had the whole in-flight limit

**Found by** the independent test of state and the API, from an earlier lead.

**How it showed.** One call emitted into 24 keyed functions while their tasks could not run. A heap of 128 MiB ran out at every start.

**Cause.** Each shuffle could hold half of the job's heap limit before its senders spilled.

**Fix.** More than two shuffles divide the room of two (`SendAccount`). A job with one or two, such as the meter job, keeps its limits.

**Cost.** A job with many shuffles has smaller windows and spills sooner.

**Test.** `SmallHeapTest.dividesWindowsAmongManyShuffles`.
