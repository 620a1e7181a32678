# An outage of the snapshot store gave exit code 3 or 1

**Found by** the independent check of the history.

**How it showed.** With all MinIO servers down, `weir resume` and `weir submit` exited with 3, and `weir submit --jar` with 1. The documented code is 5.

**Cause.** The leader turned each failure of a store, and each failed preparation, into a refusal.

**Fix.** A call that is given up after its retries throws `OutageException`. A worker passes that kind to the leader.
The HTTP status is 504, because the client repeats a 503, and the exit code is 5.

**Cost.** Scripts see other codes. An unreachable input or output in a first submission is still refused at once with 3, because its address may be wrong.

**Tests.** `RequestOutageTest.distinguishesLongOutageFromRefusal` and `StoreOutageTest`.
