# One worker copied an import or a backup, and nothing could stop it

**Found by** the developers, in the run at production shape (K37, K38).

**How it showed.** A submission from an import of 1.3 TB kept one worker copying for hours. Every few minutes a further worker began the same copy, and `weir cancel` stopped none. `weir restore` took the same path.

**Cause.** The copy was a part of the preparation, which is one blocking call on one worker, and is hedged when it takes long.

**Fix.** The preparation only checks, and stores a plan. The leader (`OriginCopy`) then gives the objects to all workers in parts of at most 128 MiB, through the queue that backups use, and writes the roots and the manifest.
A cancel empties that queue. A copy's name has the submission's generation and a digest of its source, so the next leader keeps what was copied.

An independent test of the fix found that the status never showed its progress (`status-omits-origin-copy`), because a job is listed only once it is accepted. The status now has `submissions`.
It also found that two idle workers without the store failed a restore (`two-cut-off-workers-fail-restore`): each now gets a part, and its failed part went to the other. `StoreRequests` now avoids a worker whose latest request failed,
tries up to four workers in an outage while others succeed, and repeats a last part after 15 s instead of two minutes. That can copy up to one part for each worker twice, also in a backup.

**Considered.** A manifest that shares the origin's tables could have been the plan. A start from the job's id could then have chosen it after the import was deleted, so the plan has a name that is no manifest's.
Keeping the copies for the next submission would break the invariant of `SubmissionLeftovers`, which may be deleting them.

**Cost.** The leader reads each root twice, and holds the names of all objects, as for a backup. A submission that an outage of the store has ended copies everything again. On one busy machine, 20 workers copied and verified 28.4 GiB on MinIO in 69 s. Terabytes were not measured.

**Test.** `OriginCopyTest`, which also takes over the names of repeated copies from `ObjectNamingTest`. `JobDeletionTest.deletesStateThatWasCopiedForACancelledSubmission` waited for the manifest that a worker wrote after the cancel. None is written now, so it waits for a copy that ends after the cancel, which needs a delay of 3 s for its one object.
