# A repeated submission waited for the memory of its first attempt

**Found by** the independent test of [the memory budgets](bug-concurrent-upgrades-fill-leader-heap.md), which introduced it.

**How it showed.** A submission with a 5 MB file waited for a worker, with 128 MiB of heap on the leader, and its connection was reset. The repetition got 409 after 5 minutes, and the job then started.

**Cause.** The first attempt holds its reservation until its operation ends. The repetition reserved before anything read its `request_id`.

**Fix.** `RequestAttempts` keeps the large requests in progress by path and `request_id`. A repetition computes the digest of its body without a reservation, and shares the first attempt's result. It takes over if that attempt fails before its body is read.

**Cost.** One more SHA-256 of each large body.

A repetition that arrives after its first attempt has ended, or on another leader, still needs a reservation. [Its timeout is no refusal](bug-memory-timeout-refuses-applied-request.md).

**Test.** `LargeRequestTest.joinsRepetitionWithoutReservation`.
