/* One bay of a host. A replica that finds a fork leaves a notice on its disk, and so may an intruder. The warden orders
 * starts and wipes at any time, the agent may crash between any two steps, and an operator takes kept disks away.
 * The warden may see the fork itself, while nothing runs on the disk. It saves that, and says so in the order to wipe. */

#define DISKS 4 /* they are numbered from 1, and 0 is none */

byte made;
byte in_bay;
bit is_running;
bit is_forked;  /* the disk in the bay, in truth */
bit has_notice; /* the same, as far as the agent can tell */
bit is_disputed; /* the same, by the warden's state */
bit is_wiping;
byte aside;      /* the last disk that was set aside */
byte kept;       /* how many are */
byte first;      /* the first forked disk since the host last kept none */

#ifndef BREAK_never_started
#define MAY_BE_STARTED !has_notice
#else
#define MAY_BE_STARTED true
#endif

inline empty_the_bay() {
  in_bay = 0;
  is_forked = 0;
  is_disputed = 0;
  has_notice = 0
}

active proctype host() {
  do
  :: d_step { /* The agent starts a process. */
       !is_running && !is_wiping && (in_bay || made < DISKS) && MAY_BE_STARTED ->
       assert(!is_forked || !has_notice); /* A_FORKED_DISK_IS_NEVER_USED */
       if
       :: !in_bay -> made++; in_bay = made
       :: else
       fi;
       is_running = 1
     }
  :: d_step { /* The process finds a fork, or claims to. */
       is_running ->
       is_forked = 1;
       has_notice = 1;
       is_running = 0;
       first = (first || kept -> first : in_bay)
     }
  :: d_step { /* The warden sees two headers that no one chain has. */
       in_bay && !is_wiping ->
       is_forked = 1;
       is_disputed = 1;
       first = (first || kept -> first : in_bay)
     }
#ifdef BREAK_dispute_is_saved
  :: is_disputed = 0 /* The warden restarts. */
#endif
  :: d_step { /* The agent crashes, and its process with it. */
       is_running = 0;
       is_wiping = 0;
#ifdef BREAK_notice_on_the_disk
       has_notice = 0
#endif
     }
  :: d_step { in_bay && !is_wiping -> is_running = 0; is_wiping = 1 }
#ifdef BREAK_one_rename
  :: d_step { is_wiping && has_notice && !kept -> kept = 1 } /* the folder is made before the files are in it */
#endif
  :: d_step {
       is_wiping ->
       if
       :: (has_notice || is_disputed) && !kept -> aside = in_bay; kept = 1; empty_the_bay()
#ifdef BREAK_first_stays
       :: has_notice && kept -> aside = in_bay; empty_the_bay()
#endif
#ifdef BREAK_one_for_each_host
       :: has_notice && kept -> kept++; empty_the_bay()
#endif
#ifdef BREAK_freeing_the_bay
       :: has_notice && kept
#endif
       :: else -> empty_the_bay()
       fi;
       is_wiping = 0;
       assert(!first || first == aside || first == in_bay); /* THE_FIRST_PROOF_IS_KEPT */
       assert(kept <= 1); /* THE_HOST_IS_NOT_FILLED */
       assert(!in_bay) /* A_WIPE_FREES_THE_BAY */
     }
  :: d_step { /* The operator takes the kept disk away. */
       aside ->
       aside = 0;
       kept = 0;
       first = (is_forked -> in_bay : 0)
     }
  od
}
