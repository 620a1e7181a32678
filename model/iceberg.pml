/*
 * The Iceberg sink (CommitProtocol): MAX_EPOCH sessions, which open in any order and never stop,
 * publish MAX_NUMBER checkpoints to two tables. A catalog changes one table at a time. A file is
 * identified by the session that wrote it and by its checkpoint.
 */
#define TABLE_COUNT 2
#define FILE(session, number) (((session) - 1) * MAX_NUMBER + (number) - 1)

/* The state in the commit table. `pending` is the session whose files checkpoint last + 1 has. */
byte owner, last, pending;
byte tableCheckpoint[TABLE_COUNT];
bool exists[MAX_EPOCH * MAX_NUMBER], isReferenced[MAX_EPOCH * MAX_NUMBER];

/* For each checkpoint, the session whose files a table has added. */
byte author[MAX_NUMBER + 1];

#define check(property, condition) property = (condition); assert(property)
hidden byte NoDuplicateOrGap, OneAuthor, ReferencedFilesExist, RecordFollowsRows, NothingPublished;

#ifdef NO_SESSION_FENCE
#define IS_OWNER true
#else
#define IS_OWNER (owner == session)
#endif

inline addFiles(number, writer) {
  for (table : 0 .. TABLE_COUNT - 1) {
    seen = tableCheckpoint[table];
    do
    :: seen == number -> break
    :: seen != number && seen != number - 1 -> goto stopped
    :: seen == number - 1 ->
       atomic {
         if
#ifndef NO_COMPARE_AND_SWAP
         :: tableCheckpoint[table] != seen -> seen = tableCheckpoint[table]
#endif
         :: else ->
            check(NoDuplicateOrGap, tableCheckpoint[table] == number - 1);
            check(OneAuthor, author[number] == 0 || author[number] == writer);
            check(ReferencedFilesExist, exists[FILE(writer, number)]);
            author[number] = writer;
            isReferenced[FILE(writer, number)] = true;
            tableCheckpoint[table] = number;
            seen = number
         fi
       }
    od
  }
}

inline completePublication(writer) {
  addFiles(known + 1, writer);
  atomic {
    if
    :: IS_OWNER ->
       known++;
       check(RecordFollowsRows, tableCheckpoint[0] >= known && tableCheckpoint[1] >= known);
       last = known;
       pending = 0
    :: else -> goto stopped
    fi
  }
}

active [MAX_EPOCH] proctype Session() {
  byte session = _pid + 1, known, inherited, abandoned, seen, table;
  atomic {
    known = last;
    inherited = pending;
#ifdef NO_PENDING_EXEMPTION
    abandoned = owner;
#else
    abandoned = (pending == 0 -> owner : 0);
#endif
    owner = session
  }
  atomic {
    if
    :: abandoned != 0 && known < MAX_NUMBER ->
       check(ReferencedFilesExist, !isReferenced[FILE(abandoned, known + 1)]);
       exists[FILE(abandoned, known + 1)] = false
    :: else
    fi
  }
#ifndef NO_COMPLETION
  if
  :: inherited != 0 -> completePublication(inherited)
  :: else
  fi;
#endif
  do
  :: known < MAX_NUMBER ->
     exists[FILE(session, known + 1)] = true;
     atomic {
       if
       :: IS_OWNER -> pending = session
       :: else -> goto stopped
       fi
     }
     completePublication(session)
  :: else -> break
  od;
#ifdef EXPECT_PROGRESS
  check(NothingPublished, inherited == 0);
#endif
stopped:
  skip
}
