/*
 * Two copies of one job's record share a snapshot store and a sink. Neither can fence the other's
 * metadata, so the sink's last commit record alone decides which of them continues.
 *
 * Each NO_* macro removes one guard; model/check lists the property that must then fail.
 */
#ifndef MAX_NUMBER
#define MAX_NUMBER 4
#endif

/* An id names a checkpoint number of a copy; 0 is "none". A set of ids is a bit mask. */
#define ID(copy, number) (2 * (number) + (copy) - 1)
#define NUMBER(id) (((id) + 1) / 2)
#define BIT(id) ((id) == 0 -> 0 : 1 << (id))
#define UP_TO(number) ((2 << (2 * (number))) - 2)

#ifdef NO_CHECKPOINT_ID
#define IS_SAME(left, right) (NUMBER(left) == NUMBER(right))
#else
#define IS_SAME(left, right) ((left) == (right))
#endif

#ifdef NO_NONCE_IN_NAME
#define NAME(id) BIT(ID(0, NUMBER(id)))
#else
#define NAME(id) BIT(id)
#endif

typedef Record { byte saved, published, unpublished0, unpublished1; bool exists };
Record records[2];
#define own records[copy]

byte parent[2 * MAX_NUMBER + 1];
int references[2 * MAX_NUMBER + 1];
int objects, writtenNames;
byte sinkCommit, sinkSession;

#define check(property, condition) property = (condition); assert(property)
hidden byte ObjectsImmutable, NoDuplicateOrGap, RetainedObjectsExist, NothingPublished;

proctype Coordinator(byte copy) {
  byte id;
  do
  :: d_step { /* Copy the other record. */
       !own.exists ->
       own.exists = true; own.saved = records[0].saved; own.published = records[0].published;
       own.unpublished0 = records[0].unpublished0; own.unpublished1 = records[0].unpublished1
     }
  :: atomic { /* Save a checkpoint that is complete, or a delta on the previous one. */
       own.exists && own.unpublished1 == 0 && NUMBER(own.saved) < MAX_NUMBER ->
       id = ID(copy, NUMBER(own.saved) + 1);
       check(ObjectsImmutable, (writtenNames & NAME(id)) == 0);
       writtenNames = writtenNames | NAME(id); objects = objects | NAME(id);
       parent[id] = own.saved; own.saved = id;
       if
       :: references[id] = NAME(id)
       :: references[id] = NAME(id) | references[parent[id]]
       fi;
       if
       :: own.unpublished0 == 0 -> own.unpublished0 = id
       :: else -> own.unpublished1 = id
       fi;
       id = 0
     }
  od
}

proctype Publisher(byte copy) {
  byte lastCommit;
  do
  :: d_step { /* Open a session, which fences the other copy's. */
       own.exists -> sinkSession = copy + 1; lastCommit = sinkCommit
     }
  :: d_step { /* Commit. */
       sinkSession == copy + 1 && own.unpublished0 != 0 && IS_SAME(lastCommit, own.published) ->
       check(NoDuplicateOrGap, sinkCommit == parent[own.unpublished0]);
#ifdef EXPECT_PROGRESS /* Must fail: shows that the second copy can continue the first one's output. */
       check(NothingPublished, copy == 0 || sinkCommit != ID(0, 2));
#endif
       sinkCommit = own.unpublished0; lastCommit = sinkCommit
     }
  :: d_step { /* Record a publication. */
       own.unpublished0 != 0 && IS_SAME(lastCommit, own.unpublished0) ->
       own.published = own.unpublished0; own.unpublished0 = own.unpublished1; own.unpublished1 = 0
     }
  od
}

/* Whichever copy collects, the checkpoint at which the output ends must stay restorable. */
proctype Collector(byte copy) {
  int deletable;
  do
  :: d_step {
#ifdef NO_PUBLISHED_BOUND
       deletable = UP_TO(NUMBER(own.saved)) &
                   ~(references[own.published] | references[own.unpublished0] | references[own.saved])
#else
       deletable = UP_TO(NUMBER(own.published)) & ~references[own.published]
#endif
     }
     d_step {
       objects = objects & ~deletable; deletable = 0;
       check(RetainedObjectsExist, (references[sinkCommit] & ~objects) == 0)
     }
  od
}

init {
  atomic {
    records[0].exists = true;
    run Coordinator(0); run Coordinator(1); run Publisher(0); run Publisher(1);
#ifndef IGNORE_OBJECTS
    run Collector(0); run Collector(1)
#endif
  }
}
