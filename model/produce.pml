/*
 * One writer sends the batches of one partition. Only some of its requests wait for the replicas
 * (acks=all); the leader alone acknowledges the others, so a new leader may lack them. Requests and
 * responses get lost, and a lost request may arrive at any later time.
 *
 * Each NO_* macro removes one guard; model/check lists the property that must then fail.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 3 /* Leader epochs. */
#endif
#ifndef MAX_NUMBER
#define MAX_NUMBER 8 /* Batches, whose sequence numbers start at 0. */
#endif

/* A broker recognizes this many of a producer's latest batches. */
#define DEDUPLICATED_COUNT 5
#define MAX_IN_FLIGHT_COUNT 2

#ifdef NO_WINDOW_LIMIT
#define WINDOW_COUNT (DEDUPLICATED_COUNT + 1)
#else
#define WINDOW_COUNT DEDUPLICATED_COUNT
#endif

#ifdef NO_FIRST_BATCH_ALONE
#define WINDOW_END (confirmedCount + WINDOW_COUNT)
#else
#define WINDOW_END (confirmedCount == 0 -> 1 : confirmedCount + WINDOW_COUNT)
#endif

#ifdef NO_LAST_BATCH_CONFIRMATION
#define IS_LAST_BATCH false
#else
#define IS_LAST_BATCH (sentCount == MAX_NUMBER - 1)
#endif

#define check(property, condition) property = (condition); assert(property)
hidden byte LogInOrder, RetrySucceeds, WrittenIsReplicated, NothingPublished;

byte leaderLength, replicaLength, leaderEpoch = 1;

/* The writer keeps the batches from confirmedCount on. */
byte confirmedCount, sentCount, everSentCount;
short delayedSequence = -1;
chan requests = [MAX_IN_FLIGHT_COUNT] of { byte, bool };

/* A broker without a batch of the producer accepts any sequence number. */
inline appendBatch(sequence, isAccepted) {
  isAccepted = true;
  if
  :: leaderLength == 0 || sequence == leaderLength ->
     check(LogInOrder, sequence == leaderLength); leaderLength++
  :: else ->
     isAccepted = sequence < leaderLength && sequence + DEDUPLICATED_COUNT >= leaderLength
  fi
}

/* The writer sends all unconfirmed batches again. */
inline closeConnection() {
  do
  :: nempty(requests) ->
     requests?sequence, awaitsReplicas;
     if
     :: delayedSequence = sequence
     :: skip
     fi
  :: empty(requests) -> break
  od;
#ifndef NO_RETENTION
  sentCount = confirmedCount;
#else
  sentCount = (confirmedCount == 0 -> 0 : sentCount); /* It has dropped the others. */
#endif
  sequence = 0; awaitsReplicas = false
}

active proctype Partition() {
  byte sequence;
  bool awaitsReplicas, isAccepted;
  do
  :: d_step { /* Send a batch. */
       nfull(requests) && sentCount < MAX_NUMBER && sentCount < WINDOW_END ->
       awaitsReplicas = (sentCount == 0 || sentCount < everSentCount || IS_LAST_BATCH ||
                         sentCount == WINDOW_END - 1);
       requests!sentCount, awaitsReplicas;
       sentCount++;
       everSentCount = (sentCount > everSentCount -> sentCount : everSentCount);
       awaitsReplicas = false
     }
  :: atomic { /* The leader handles the oldest request. */
       requests?sequence, awaitsReplicas;
       if
       :: appendBatch(sequence, isAccepted);
          check(RetrySucceeds, isAccepted);
          if
          :: awaitsReplicas ->
             replicaLength = (sequence >= replicaLength -> sequence + 1 : replicaLength);
             confirmedCount = sequence + 1
          :: !awaitsReplicas
          :: closeConnection() /* The response is lost. */
          fi
#ifdef NO_FIRST_BATCH_ALONE
       :: sequence == 0 /* It is refused, and the next request is under way already. */
#endif
       fi;
       sequence = 0; awaitsReplicas = false; isAccepted = false
     }
  :: atomic { closeConnection() }
  :: d_step { /* A lost request arrives. Nobody reads its response. */
       delayedSequence >= 0 ->
       appendBatch(delayedSequence, isAccepted); delayedSequence = -1; isAccepted = false
     }
  :: d_step { replicaLength < leaderLength -> replicaLength++ }
  :: atomic { /* A replica becomes the leader. */
       leaderEpoch < MAX_EPOCH -> leaderEpoch++; leaderLength = replicaLength; closeConnection()
     }
  :: d_step { /* The writer reports the shard as written. */
       sentCount == MAX_NUMBER && empty(requests) ->
       check(WrittenIsReplicated, replicaLength == MAX_NUMBER);
#ifdef EXPECT_PROGRESS
       check(NothingPublished, false)
#endif
     }
  od
}
