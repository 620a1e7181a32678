# Leads in commands, retired attempts and read routes

**Found by** readings of the code. Each fix has a test that fails without it.

| Lead | Outcome | Test |
| --- | --- | --- |
| Just after a change of leader, no worker is known, so any rescale fits the heap | It was accepted, and the job then waited for heap. A rescale now waits up to 10 s for a first worker | `HeapReservationTest.checksRescaleThatPrecedesTheWorkersOfANewLeader` |
| `Worker.retireAttempt` replaces an attempt that still publishes, whose cancel then finds nothing | Its sink session stayed open. The replaced attempt is now cancelled | `HungResourceTest.closesSessionOfRetiredAttemptThatAPreparationEnds` |
| `StateClient` keeps its routes after a 401 or 404 | Each read failed while another process had the worker's address. The client now fetches the routes, at most every 100 ms, and repeats the read if its route has changed | `StateClientTest.leavesAddressThatAnotherProcessHasTaken` |
| A stop whose savepoint is deleted waits for good | Disproved: the end of the job refuses the request | `SeveralSinksTest.answersStopWhoseSavepointIsDeletedWhileItWaitsForASink` |
| A final checkpoint overtakes an erasure | Disproved by reading: `SpecReconciler` refuses a pending erasure of a job that has ended | |
| A new partition is reported after the last checkpoint of a stop or upgrade | Disproved by reading: a later preparation replaces an unanswered one, and is sent only after the write of an answered one | |
| The refusal of a first submission is not recorded for its request id | Unchanged: the name has no record yet. Only a late duplicate of that request could be accepted | |
| No watermark alert fires while no partition has a clock | Unchanged and documented: the status cannot tell such a job from one without event time | |
