/* One incarnation keeps its votes on its own disk and at three or four witnesses. Its process dies at any time, and leaves
 * writes under way. Its disk comes back with any records that it ever had, or with none. Any witness restarts, stands
 * still or loses its file, any number of times. A record stands for a view, a reservation or a lock.
 * No witness need ever be written, so writing to two preferred ones is among the runs. A write is whole or a delta. */

#ifndef WITNESSES
#define WITNESSES 3
#endif
#ifndef RECORDS
#define RECORDS 2
#endif
#define WRITE 128 /* marks a write that is under way, since its copy may be empty */
#define DELTA 64  /* marks one that has only what is new since the copy in `stored` */

/* The replica. Each set has a bit for each record. */
byte memory;
byte disk;
byte ever;     /* on the disk */
byte restored; /* only a broken rule looks at this */
byte told;     /* a vote that rests on the record has left */
bit has_read = 1;
byte shown;    /* a bit for each witness that has shown this process a copy */

typedef Witness {
  bit has_copy = 1;
  byte copy;
  bit is_open; /* to the present process */
  byte write;  /* of that process */
  byte orphan; /* a write of a dead one */
  byte stored; /* as far as the present process knows */
}
Witness witness[WITNESSES];

#define BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define AT(k, record) (witness[k].stored & (record) -> 1 : 0)
#define HOLDERS(record) (AT(0, record) + AT(1, record) + AT(2, record) + (WITNESSES > 3 -> AT(WITNESSES - 1, record) : 0))

#ifndef BREAK_write_quorum
#define IS_WITNESSED(record) (HOLDERS(record) >= 2)
#else
#define IS_WITNESSED(record) (HOLDERS(record) >= 1)
#endif

/* The replica's own disk does not count, so a majority of the seat's hosts is too few. */
#ifndef BREAK_read_quorum
#define READ_QUORUM (WITNESSES - 1)
#else
#define READ_QUORUM (WITNESSES - 2)
#endif

/* What a process finds may have reached only its disk, or only one witness. */
#ifndef BREAK_writing_back
#define MAY_TELL(record) (disk & (record) && IS_WITNESSED(record))
#else
#define MAY_TELL(record) (disk & (record) && IS_WITNESSED(record) || restored & (record))
#endif

#ifndef BREAK_reading_first
#define MAY_WRITE has_read
#else
#define MAY_WRITE 1
#endif

#ifndef BREAK_only_a_copy_counts
#define COUNTS(one) one.has_copy
#else
#define COUNTS(one) 1
#endif

#ifndef BREAK_base
#define HAS_BASE(one) (one.has_copy && one.copy == one.stored)
#else
#define HAS_BASE(one) 1
#endif

/* Two of four may never have been reached. So two copies will do once every witness has answered. */
#define ALL_ARE_OPEN (witness[0].is_open && witness[1].is_open && witness[2].is_open && witness[WITNESSES - 1].is_open)

/* The price is that of four, only one may lose a file that holds a record. */
#if WITNESSES == 4 && !defined(BREAK_limit_of_two_lost_files)
bit has_lost;
#define MAY_LOSE(one) (!one.copy || !has_lost)
#define NOTE_LOSS(one) has_lost = has_lost || one.copy
#else
#define MAY_LOSE(one) 1
#define NOTE_LOSS(one) skip
#endif

/* A copy that comes after enough have been read is joined too. That matters only beyond the limit, which LATE_COPIES allows:
 * the replica's disk and any witnesses come back old together. */
#ifndef BREAK_late_copies
#define JOINS_LATE 1
#else
#define JOINS_LATE 0
#endif
byte offered; /* by any witness to this process */

/* With FINAL_COPY a process may declare its copy final. Its agent tells the next process which records that had, or
 * forgets. That process has read enough once it has them all, from its disk or from any witnesses.
 * The operators may also give their word for a disk, unless it has been set back. */
byte final;       /* WRITE, and the copy */
byte predecessors;
bit is_set_back;
#ifndef BREAK_no_vote_after_the_final_copy
#define IS_IN_FINAL(record) (!final || final & (record))
#else
#define IS_IN_FINAL(record) 1
#endif
#ifndef BREAK_only_the_final_copy
#define COVERS_FINAL (predecessors && !(predecessors & ~WRITE & ~memory))
#else
#define COVERS_FINAL predecessors
#endif
#if defined(FINAL_COPY) && !defined(BREAK_limit_of_a_true_word)
#define NOTE_SET_BACK is_set_back = 1
#else
#define NOTE_SET_BACK skip
#endif

hidden byte w;

inline start() {
  memory = disk;
  has_read = 0;
  shown = 0;
  restored = 0;
  offered = 0;
#ifndef BREAK_only_the_next_process
  predecessors = final;
#else
  predecessors = (final -> final : predecessors);
#endif
  final = 0;
  for (w : 0 .. WITNESSES - 1) {
    if /* A dead process's delta can only make the whole copy that it stands for. */
    :: witness[w].write & DELTA -> witness[w].orphan = witness[w].write & ~DELTA | witness[w].stored
    :: else -> witness[w].orphan = (witness[w].write -> witness[w].write : witness[w].orphan)
    fi;
    witness[w].write = 0;
    witness[w].stored = 0;
    witness[w].is_open = 0
  }
  skip
}

active [RECORDS] proctype record() {
#define RECORD (1 << _pid)
  do
  :: d_step { has_read -> memory = memory | RECORD }
  :: d_step { has_read && memory & RECORD && MAY_TELL(RECORD) && IS_IN_FINAL(RECORD) -> told = told | RECORD }
#ifndef OLD_WITNESSES
  :: d_step { disk = disk & ~RECORD; NOTE_SET_BACK; start() }
  :: d_step { disk = disk | ever & RECORD; start() }
#endif
  od
}

active proctype replica() {
  do
  :: d_step { disk = memory; ever = ever | memory; is_set_back = is_set_back && !has_read }
  :: d_step { start() }
#ifdef FINAL_COPY
  :: d_step { !final -> final = (has_read -> WRITE | memory : predecessors) }
  :: d_step { COVERS_FINAL || !is_set_back -> has_read = 1; shown = 0 }
#endif
#ifndef LATE_COPIES
  :: assert(!has_read || !(told & ~memory)) /* NO_VOTE_IS_FORGOTTEN */
#else
  :: assert(!has_read || !(told & offered & ~memory)) /* NO_COPY_IS_IGNORED */
#endif
  od
}

active [WITNESSES] proctype host() {
#define INDEX (_pid - RECORDS - 1)
#define SELF witness[INDEX]
  do
  :: d_step { /* The process connects, which ends any earlier connection, and is shown the copy. */
       !SELF.is_open ->
       SELF.is_open = 1;
#ifndef BREAK_one_connection
       SELF.orphan = 0;
#endif
#ifdef LATE_COPIES
       offered = offered | SELF.copy;
#endif
       if
       :: has_read && JOINS_LATE -> memory = memory | SELF.copy
       :: !has_read && COUNTS(SELF) ->
#ifndef BREAK_joining
          memory = memory | SELF.copy;
#else
          memory = (BITS(SELF.copy) > BITS(memory) -> SELF.copy : memory); /* The longest wins. */
#endif
          shown = shown | 1 << INDEX;
#ifdef BREAK_writing_back
          restored = memory
#endif
       :: else
       fi;
       has_read = has_read || BITS(shown) >= READ_QUORUM || BITS(shown) >= 2 && ALL_ARE_OPEN;
       shown = (has_read -> 0 : shown)
     }
  :: d_step { SELF.is_open && MAY_WRITE && !SELF.write -> SELF.write = WRITE | memory }
  :: d_step { SELF.write && !(SELF.write & DELTA) -> SELF.has_copy = 1; SELF.copy = SELF.write & ~WRITE; SELF.stored = SELF.copy; SELF.write = 0 }
  :: d_step { SELF.is_open && MAY_WRITE && !SELF.write && SELF.stored -> SELF.write = WRITE | DELTA | memory & ~SELF.stored }
  :: d_step { /* A delta names the copy that it extends, and a witness with any other refuses it. */
       SELF.write & DELTA ->
       if
       :: HAS_BASE(SELF) ->
          SELF.has_copy = 1;
          SELF.copy = SELF.copy | SELF.write & ~(WRITE | DELTA);
          SELF.stored = SELF.stored | SELF.write & ~(WRITE | DELTA)
       :: else
       fi;
       SELF.write = 0
     }
  :: d_step { SELF.orphan -> SELF.has_copy = 1; SELF.copy = SELF.orphan & ~WRITE; SELF.orphan = 0 }
  :: d_step { SELF.is_open = 0; SELF.write = 0; SELF.orphan = 0 } /* It restarts. */
  :: d_step { MAY_LOSE(SELF) -> NOTE_LOSS(SELF); SELF.has_copy = 0; SELF.copy = 0 } /* It loses its file, or never had one. */
#if defined(OLD_WITNESSES) || defined(LATE_COPIES) || defined(BREAK_limit_of_two_old_disks)
  :: d_step { SELF.has_copy = 1; SELF.copy = SELF.copy & (SELF.copy - 1) } /* It comes back old. */
#endif
  od
}
