/*
 * Operators' commands on one job's record. Each is one compare-and-swap that replaces the spec and
 * raises its generation. The leader reconciles a pending spec, and writes its outcome with its effect.
 * Each request may reach each leader at any time, and any number of times. A term is an epoch here.
 *
 * Each NO_* macro removes one guard; model/check lists the property that must then fail.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#ifndef MAX_NUMBER
#define MAX_NUMBER 4
#endif

/* Requests have numbers from 1, and 0 is "none". All requests but these two are resumes. */
#define CANCEL 1
#define STOP 2
#define IS_RESUME(request) ((request) > STOP)
#define BIT(request) (1 << (request))

typedef Record { byte term, generation, pending, accepted, refused; bool isRunning };
Record stored;
Record copies[MAX_EPOCH + 1];
#define own copies[term]

byte expectedGenerations[MAX_NUMBER + 1];

/* Sets of requests, for the properties only. */
byte sent, applied, reportedRefused, invalidated;

#define check(property, condition) property = (condition); assert(property)
hidden byte AppliedOnce, RefusalIsFinal, EndInvalidatesEarlierRequests, NothingContinued;

#ifdef NO_COMPARE_AND_SWAP
#define CAN_WRITE true
#else
#define CAN_WRITE (stored.term == term)
#endif

#ifdef NO_REQUEST_LOG
#define IS_NEW(request) (own.pending != request)
#else
#define IS_NEW(request) (own.pending != request && ((own.accepted | own.refused) & BIT(request)) == 0)
#endif

#ifdef NO_EXPECTED_GENERATION
#define IS_CURRENT(request) true
#else
#define IS_CURRENT(request) (expectedGenerations[request] == own.generation)
#endif

#ifdef NO_GENERATION_IN_OUTCOME
#define IS_STILL_PENDING true
#else
#define IS_STILL_PENDING (own.pending != 0 && own.generation == runGeneration)
#endif

inline copyRecord(to, from) {
  to.term = from.term; to.generation = from.generation; to.pending = from.pending;
  to.accepted = from.accepted; to.refused = from.refused; to.isRunning = from.isRunning
}

inline applyRequest(request) {
  check(AppliedOnce, (applied & BIT(request)) == 0);
  check(RefusalIsFinal, (reportedRefused & BIT(request)) == 0);
  check(EndInvalidatesEarlierRequests, !IS_RESUME(request) || (invalidated & BIT(request)) == 0);
  applied = applied | BIT(request);
  own.accepted = own.accepted | BIT(request); own.isRunning = IS_RESUME(request)
}

inline refuseRequest(request) {
  reportedRefused = reportedRefused | BIT(request);
#ifndef NO_DURABLE_REFUSAL
  own.refused = own.refused | BIT(request)
#endif
}

proctype Client(byte request) {
  d_step { expectedGenerations[request] = stored.generation; sent = sent | BIT(request) }
}

proctype Leader(byte term) {
  byte request, runRequest, runGeneration, claimedGeneration;
  d_step { /* Claim the record. */
    stored.term < term -> stored.term = term; copyRecord(own, stored);
#ifdef EXPECT_PROGRESS
    claimedGeneration = own.generation
#endif
  }
  do
  :: atomic { /* A command. */
       CAN_WRITE -> select(request : 1 .. MAX_NUMBER);
       if
       :: (sent & BIT(request)) != 0 && IS_NEW(request) ->
          if
          :: request == CANCEL || (request == STOP && !IS_RESUME(own.pending)) ->
             if
             :: own.pending != 0 -> refuseRequest(own.pending)
             :: else
             fi;
             invalidated = invalidated | sent; own.generation++;
             if
             :: request == CANCEL -> own.pending = 0; applyRequest(request)
             :: else -> own.pending = request
             fi
          :: IS_RESUME(request) && IS_CURRENT(request) && own.pending == 0 && !own.isRunning ->
             own.generation++; own.pending = request
          :: else -> refuseRequest(request)
          fi;
          copyRecord(stored, own)
       :: else
       fi;
       request = 0
     }
  :: d_step { /* Begin to reconcile. */
       runRequest == 0 && own.pending != 0 -> runRequest = own.pending; runGeneration = own.generation
     }
  :: atomic { /* Write the outcome. */
       runRequest != 0 && CAN_WRITE ->
       if
       :: IS_STILL_PENDING ->
          if
          :: applyRequest(runRequest);
#ifdef EXPECT_PROGRESS /* Must fail: shows that a leader completes its predecessor's command. */
             check(NothingContinued, runGeneration != claimedGeneration)
#endif
          :: refuseRequest(runRequest)
          fi;
          own.pending = 0; copyRecord(stored, own)
       :: else
       fi;
       runRequest = 0; runGeneration = 0
     }
  od
}

init {
  byte index;
  atomic {
    for (index : 1 .. MAX_NUMBER) { run Client(index) }
    for (index : 1 .. MAX_EPOCH) { run Leader(index) }
  }
}
