/*
 * Two sinks that publish one job's saved checkpoints independently, and combine several in one
 * transaction. checkpoint.pml shows that saved checkpoints form one history, so here they are the
 * numbers 1 to saved. The sinks share only the collector, so the second is just a position.
 *
 * Each epoch has a publisher, which may stop for any time between two steps: the sink
 * is down, or an old publisher is paused. A commit may expose only a part of its rows, as in Kafka.
 * Only a transaction with the same range can complete it.
 *
 * Each NO_* macro removes one guard; model/check lists the property that must then fail.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#ifndef MAX_NUMBER
#define MAX_NUMBER 3
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The job's record. A sink's next transaction ends at rangeEnd, or else at published + 1. */
byte epoch = 1, saved;
byte published, rangeEnd, otherPublished;

/* The leader's memory: no commit of a range that starts after this checkpoint has been tried. */
byte lastUncertain;

/* The sink: the last complete commit, the end of a partial one, and the epoch of the session. */
byte committed, partial, session;

/* Staged output up to this checkpoint is deleted. */
byte collected;

#define check(property, condition) property = (condition); assert(property)
hidden byte NoDuplicateOrGap, PartialCommitCompleted, RetainedObjectsExist, SinkCanContinue;
hidden byte NothingCombined;

#define END (rangeEnd != 0 -> rangeEnd : published + 1)

proctype Leader() {
  do
  :: d_step { saved < MAX_NUMBER -> saved++ }
  :: d_step { otherPublished < saved -> otherPublished++ }
  :: d_step { epoch < MAX_EPOCH -> epoch++;
#ifndef NO_UNCERTAINTY_AFTER_RECOVERY
       lastUncertain = saved
#else
       lastUncertain = 0
#endif
     }
  od
}

#ifdef NO_SESSION_FENCE
#define CAN_COMMIT true
#else
#define CAN_COMMIT (session == ownEpoch)
#endif

/* A step with epoch == ownEpoch reads or writes the record, or is the leader's. */
proctype Publisher(byte ownEpoch) {
  byte previous, last;
idle:
  atomic { /* Select a range, and change it if no commit of it can have been tried. */
    epoch == ownEpoch && published < saved ->
    previous = published;
    last = (previous >= lastUncertain -> previous + 1 : END);
    do
    :: last < saved && previous >= lastUncertain -> last++
    :: break
    od;
#ifndef NO_DURABLE_RANGE
    rangeEnd = last
#endif
  }
  session = ownEpoch; /* Open a session, which fences all earlier ones. */
  atomic {
    if
    :: epoch != ownEpoch -> goto done
    :: else
    fi
  }
  atomic {
    if
    :: !CAN_COMMIT -> goto done
    :: CAN_COMMIT && committed == last -> goto record
#ifdef IGNORE_HALT
    :: else
#else
    :: else -> check(SinkCanContinue, committed == previous || epoch != ownEpoch)
#endif
    fi;
    if
    :: committed == previous
    :: else -> goto done
    fi
  }
  atomic { /* The rows are written, and the leader sends the commit. */
    if
    :: epoch == ownEpoch ->
#ifndef NO_UNCERTAINTY_AFTER_COMMIT
       lastUncertain = MAX(lastUncertain, last)
#else
       skip
#endif
    :: goto done
    fi
  }
  atomic {
    if
    :: CAN_COMMIT ->
       check(NoDuplicateOrGap, committed == previous);
       check(PartialCommitCompleted, partial == 0 || partial == last);
#ifdef EXPECT_PROGRESS /* Must fail: one sink combines after a recovery, while the other is down. */
       check(NothingCombined, ownEpoch == 1 || last == previous + 1 || otherPublished > 0);
#endif
       if
       :: committed = last; partial = 0
       :: partial = last; goto done
       fi
    :: goto done
    fi
  }
record:
  atomic {
    if
    :: epoch == ownEpoch -> published = last; rangeEnd = 0; lastUncertain = 0
    :: skip
    fi
  }
done:
  atomic { previous = 0; last = 0; goto idle }
}

/* The positions only grow, so a collector with an old record deletes a part of this. */
proctype Collector() {
  do
  :: d_step {
#ifdef NO_WAIT_FOR_ALL_SINKS
       collected = MAX(published, otherPublished);
#else
       collected = MIN(published, otherPublished);
#endif
       check(RetainedObjectsExist, collected <= committed)
     }
  od
}

init {
  byte ownEpoch;
  atomic {
    run Leader(); run Collector();
    for (ownEpoch : 1 .. MAX_EPOCH) { run Publisher(ownEpoch) }
  }
}
