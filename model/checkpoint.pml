/*
 * The save, publish, fence and collect protocol of docs/architecture.md.
 *
 * Any process may stop for any time between two steps, and a coordinator may start a new epoch at
 * any time. That covers crashes, pauses, false failure detection and writes that take effect late.
 * A message stays deliverable once sent, so workers of old epochs go on working as zombies.
 * Leader terms are left out: they only keep coordinators from raising the epoch in turns.
 *
 * Each NO_* macro removes one guard; model/check lists the property that must then fail.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef MAX_NUMBER
#define MAX_NUMBER 4
#endif

/* An id names a checkpoint number in an epoch; 0 is "none". A set of ids is a bit mask. */
#define ID_COUNT (MAX_EPOCH * MAX_NUMBER + 1)
#define ID(epoch, number) (((number) - 1) * MAX_EPOCH + (epoch))
#define NUMBER(id) (((id) + MAX_EPOCH - 1) / MAX_EPOCH)
#define BIT(id) ((id) == 0 -> 0 : 1 << (id))
#define HAS(set, id) (((set) & BIT(id)) != 0)
#define UP_TO(number) ((2 << ((number) * MAX_EPOCH)) - 2)
#define ANY_EPOCH(id) (UP_TO(NUMBER(id)) - UP_TO(NUMBER(id) - 1))

#ifdef NO_EPOCH_IN_NAME
#define NAME(id) BIT(((id) == 0 -> 0 : ID(1, NUMBER(id))))
#else
#define NAME(id) BIT(id)
#endif

#ifdef NO_EPOCH_IN_ACKNOWLEDGEMENT
#define IS_ACKNOWLEDGED(set, id) (((set) & ANY_EPOCH(id)) != 0)
#else
#define IS_ACKNOWLEDGED(set, id) HAS(set, id)
#endif

/* The job's record in the metadata store. */
typedef Record { byte version, epoch, nextNumber, saved, published, unpublished0, unpublished1 };
Record job;

/* Each coordinator's state: the record as it last wrote it, and its checkpoint in flight. */
Record ownRecords[2];
byte pendingIds[2];
#define own ownRecords[index]
#define pending pendingIds[index]

/* The epoch that each coordinator has ended by a planned switch, if the next one is its current one. */
byte retiredEpochs[2];
#define retired retiredEpochs[index]

/* Manifests: the preceding checkpoint, and the state objects that a checkpoint references. */
byte parent[ID_COUNT];
int stateReferences[ID_COUNT];

/* The snapshot store. One worker uploads state, and the other staged output. */
int stateObjects, outputObjects;

/* Messages. */
int triggers, stateAcknowledgements, outputAcknowledgements;

/* The sink: its last commit record, and the publisher whose session is not fenced. */
byte sinkCommit, sinkSession;

/* History, which only the properties read. */
int savedIds;
byte highestSessionEpoch;

#define RETAINED_STATE stateReferences[job.saved]
#define RETAINED_OUTPUT (NAME(job.unpublished0) | NAME(job.unpublished1))

#define check(property, condition) property = (condition); assert(property)
hidden byte SavedOnlyWhenComplete, SavedExtendsHistory, RetainedObjectsExist, ObjectsImmutable;
hidden byte OnlySavedWritten, NoDuplicateOrGap, NoStaleCommit, SinkCanContinue, NothingPublished;

inline checkRetainedObjects() {
  check(RetainedObjectsExist,
        (RETAINED_STATE & ~stateObjects) == 0 && (RETAINED_OUTPUT & ~outputObjects) == 0)
}

inline copyRecord(target, source) {
  target.version = source.version; target.epoch = source.epoch;
  target.nextNumber = source.nextNumber; target.saved = source.saved; target.published = source.published;
  target.unpublished0 = source.unpublished0; target.unpublished1 = source.unpublished1
}

#ifdef NO_COMPARE_AND_SWAP
#define CAN_WRITE true
#else
#define CAN_WRITE (own.version == job.version)
#endif

#ifdef NO_WAIT_FOR_ALL
#define IS_COMPLETE(id) IS_ACKNOWLEDGED(stateAcknowledgements, id)
#else
#define IS_COMPLETE(id) \
  (IS_ACKNOWLEDGED(stateAcknowledgements, id) && IS_ACKNOWLEDGED(outputAcknowledgements, id))
#endif

/*
 * The checkpoint whose transaction may begin: the oldest unpublished one, or else one that is being
 * saved. The code begins early only after an attempt's first publication; the model also before it.
 */
#ifdef NO_WAIT_FOR_EARLIER_PUBLICATIONS
#define NEXT_PUBLICATION (IS_COMPLETE(pending) -> pending : own.unpublished0)
#else
#define NEXT_PUBLICATION (own.unpublished0 == 0 && IS_COMPLETE(pending) -> pending : own.unpublished0)
#endif

#ifdef NO_SWITCH_AT_SAVE
#define CAN_SWITCH true
#else
#define CAN_SWITCH (pending == 0)
#endif

proctype Coordinator(byte index) {
  do
  :: d_step { /* Recover, or take over. A read and a successful compare-and-swap act as one step. */
       job.epoch < MAX_EPOCH ->
       job.version++; job.epoch++;
#ifndef NO_NUMBER_SKIP
       job.nextNumber++;
#else
       job.nextNumber = NUMBER(job.saved) + 1;
#endif
       copyRecord(own, job);
       pending = 0; retired = 0
     }
#ifdef WITH_SWITCH
  :: d_step { /* Switch after a save. The retired attempt goes on publishing. */
       own.epoch > 0 && job.epoch < MAX_EPOCH && own.version == job.version && CAN_SWITCH ->
       retired = job.epoch;
       job.version++; job.epoch++; job.nextNumber++;
       copyRecord(own, job);
       pending = 0
     }
#endif
  :: d_step { /* Trigger. */
       own.epoch > 0 && pending == 0 && own.unpublished1 == 0 && own.nextNumber <= MAX_NUMBER ->
       pending = ID(own.epoch, own.nextNumber);
       parent[pending] = own.saved;
       triggers = triggers | BIT(pending)
     }
  :: d_step { /* Save. */
       pending != 0 && IS_COMPLETE(pending) && CAN_WRITE ->
       check(SavedOnlyWhenComplete, HAS(stateAcknowledgements & outputAcknowledgements, pending));
       check(SavedExtendsHistory, parent[pending] == job.saved && own.epoch == job.epoch);
       own.version++; own.nextNumber++; own.saved = pending;
       if
       :: own.unpublished0 == 0 -> own.unpublished0 = pending
       :: else -> own.unpublished1 = pending
       fi;
       copyRecord(job, own);
       savedIds = savedIds | BIT(pending);
       pending = 0;
       checkRetainedObjects()
     }
  :: d_step { /* Record a publication, which may be reported at any time after the sink has it. */
       own.unpublished0 != 0 && NUMBER(sinkCommit) >= NUMBER(own.unpublished0) &&
       own.version == job.version ->
       own.version++; own.published = own.unpublished0; own.unpublished0 = own.unpublished1; own.unpublished1 = 0;
       copyRecord(job, own)
     }
  od
}

/* Sets id to any checkpoint that was triggered, in any epoch, and that is not in finished. */
inline selectTrigger(finished) {
  (triggers & ~finished) != 0;
  do
  :: HAS(triggers & ~finished, id) -> break
  :: (triggers & ~finished) >> (id + 1) != 0 -> id++
  od
}

/* Each upload is followed at once by its acknowledgement, which may be delivered at any time. */
proctype Workers() {
  byte id;
  do
  :: atomic {
       selectTrigger(stateAcknowledgements);
       check(ObjectsImmutable, (RETAINED_STATE & NAME(id)) == 0);
       stateObjects = stateObjects | NAME(id);
       if /* A snapshot is complete, or a delta on the previous one. */
       :: stateReferences[id] = NAME(id)
       :: stateReferences[id] = NAME(id) | stateReferences[parent[id]]
       fi;
       stateAcknowledgements = stateAcknowledgements | BIT(id);
       id = 0
     }
  :: atomic {
       selectTrigger(outputAcknowledgements);
       check(ObjectsImmutable, (RETAINED_OUTPUT & NAME(id)) == 0);
       outputObjects = outputObjects | NAME(id);
       outputAcknowledgements = outputAcknowledgements | BIT(id);
       id = 0
     }
  od
}

#ifdef NO_SESSION_FENCE
#define CAN_COMMIT true
#else
#define CAN_COMMIT (sinkSession == index + 1)
#endif

/* Like the code, this does not compare ids: any unpublished checkpoint must be the transaction's. */
#if defined(NO_SAVE_BEFORE_WRITE)
#define CAN_WRITE_ROWS true
#elif defined(NO_EPOCH_IN_TRANSACTION)
#define CAN_WRITE_ROWS (own.unpublished0 != 0)
#else
#define CAN_WRITE_ROWS (own.unpublished0 != 0 && (own.epoch == epoch || retired == epoch))
#endif

#ifdef NO_SUCCESSOR_CHECK
#define CAN_KEEP_SESSION true
#else
#define CAN_KEEP_SESSION (own.epoch == epoch || retired == epoch)
#endif

/* Publishes for coordinator index, again and again. It may abandon any transaction. */
proctype Publisher(byte index) {
  byte id, epoch;
idle:
  atomic { NEXT_PUBLICATION != 0 -> id = NEXT_PUBLICATION; epoch = own.epoch }
  atomic { /* Open a session, which fences all earlier ones. */
    sinkSession = index + 1;
    highestSessionEpoch = (epoch > highestSessionEpoch -> epoch : highestSessionEpoch)
  }
#ifndef NO_EPOCH_CHECK
  if
  :: epoch == job.epoch
  :: else -> goto done
  fi;
#endif
#ifndef NO_PREVIOUS_COMMIT_CHECK
  atomic { /* Begin a transaction, unless the sink already has the checkpoint. */
    if
    :: NUMBER(sinkCommit) >= NUMBER(id) -> goto done
    :: else -> check(SinkCanContinue, sinkCommit == parent[id] || epoch < job.epoch)
    fi;
    if
    :: sinkCommit == parent[id]
    :: else -> goto done
    fi
  }
#endif
  write:
  if /* Write the rows. savedIds only grows, so the property also holds at the commit. */
  :: d_step { CAN_WRITE_ROWS -> check(OnlySavedWritten, HAS(savedIds, id)) }
  :: goto done
  fi;
  if
  :: d_step { /* Commit the rows, which it may have read before a collection. */
       CAN_COMMIT ->
       check(NoDuplicateOrGap, sinkCommit == parent[id]);
#ifndef IGNORE_STALE_COMMIT
       check(NoStaleCommit, epoch >= highestSessionEpoch);
#endif
#ifdef EXPECT_PROGRESS /* Must fail: shows that a third checkpoint is published after a recovery. */
       check(NothingPublished, parent[parent[id]] == 0 || id == ID(1, NUMBER(id)));
#endif
       sinkCommit = id
     }
#ifdef WITH_SWITCH
     if /* Keep the session, whose last commit is id, without a look at the sink or the epoch. */
     :: d_step {
          CAN_KEEP_SESSION && NUMBER(NEXT_PUBLICATION) > NUMBER(id) ->
          check(SinkCanContinue, id == parent[NEXT_PUBLICATION]);
          id = NEXT_PUBLICATION; epoch = own.epoch
        }
        goto write
     :: skip
     fi
#endif
  :: skip
  fi;
done:
  atomic {
    id = 0; epoch = 0;
    sinkSession = (sinkSession == index + 1 -> 0 : sinkSession);
    goto idle
  }
}

inline deleteObjects() {
  stateObjects = stateObjects & ~deletableState;
  outputObjects = outputObjects & ~deletableOutput;
  deletableState = 0; deletableOutput = 0;
  checkRetainedObjects()
}

/* Decides from a record that may be arbitrarily old by the time it lists and deletes. */
proctype Collector() {
  int deletableState, deletableOutput;
  byte id;
  do
#ifdef WITH_LEFTOVERS /* It also deletes what ended epochs have written after the saved checkpoint. */
  :: d_step {
       deletableState = UP_TO(MAX_NUMBER) & ~UP_TO(NUMBER(job.saved));
#ifndef NO_ENDED_EPOCH
       for (id : 1 .. ID_COUNT - 1) {
         if
         :: (id - 1) % MAX_EPOCH + 1 >= job.epoch ->
            deletableState = deletableState & ~BIT(id)
         :: else
         fi
       }
       id = 0;
#endif
       deletableOutput = deletableState
     }
     d_step { deleteObjects() }
#endif
  :: d_step {
       job.published != 0 ->
#ifdef NO_COLLECTION_BOUND
       deletableOutput = UP_TO(MAX_NUMBER);
#else
       deletableOutput = UP_TO(NUMBER(job.published));
#endif
#ifdef NO_STATE_RETENTION
       deletableState = deletableOutput & ~NAME(job.published)
#else
       deletableState = deletableOutput & ~stateReferences[job.published]
#endif
     }
     d_step { deleteObjects() }
  od
}

init {
  atomic {
    run Coordinator(0); run Coordinator(1); run Publisher(0); run Publisher(1);
    run Workers(); run Collector()
  }
}
