/* A warden's state names hosts by their place in the configuration. The seat is rebuilt from host to host, and the order
 * to wipe the old disk may wait for any time. Between two starts of the warden, an operator swaps, removes and appends
 * hosts at will. */

#define HOSTS 4 /* machines are named from 1, and 0 is none */
#define NONE HOSTS

byte configured[HOSTS]; /* by place */
byte known[HOSTS];      /* the same, in the state */
byte seated;            /* a place, in the state */
byte to_wipe = NONE;    /* the same */
byte voting;            /* the machine whose disk has the votes */
bit is_running;

/* A start is refused unless each host of the state is still in its place. */
#ifndef BREAK_same_hosts
#define IS_KEPT(place) (known[place] == 0 || configured[place] == known[place])
#else
#define IS_KEPT(place) (seated != place && to_wipe != place || configured[place])
#endif

#define IS_LISTED(host) (configured[0] == host || configured[1] == host || configured[2] == host || configured[3] == host)

active proctype warden() {
  d_step { configured[0] = 1; configured[1] = 2; configured[2] = 3; known[0] = 1; voting = 1 }
  do
  :: d_step {
       !is_running && IS_KEPT(0) && IS_KEPT(1) && IS_KEPT(2) && IS_KEPT(3) ->
       known[0] = configured[0];
       known[1] = configured[1];
       known[2] = configured[2];
       known[3] = configured[3];
       is_running = 1
     }
  :: is_running = 0
  :: d_step {
       is_running && to_wipe != NONE ->
       assert(configured[to_wipe] != voting); /* NO_LIVE_DISK_IS_WIPED */
       to_wipe = NONE
     }
  od
}

active [HOSTS] proctype place() {
#define SELF (_pid - 1)
#define NEXT (_pid % HOSTS)
  do
  :: d_step { /* The seat is rebuilt here. */
       is_running && configured[SELF] && seated != SELF && to_wipe == NONE ->
       to_wipe = seated;
       seated = SELF;
       voting = configured[SELF]
     }
  :: d_step { /* The operator swaps two places. */
       !is_running && voting ->
       configured[SELF] = configured[SELF] + configured[NEXT];
       configured[NEXT] = configured[SELF] - configured[NEXT];
       configured[SELF] = configured[SELF] - configured[NEXT]
     }
  :: d_step { !is_running && voting -> configured[SELF] = 0 }
  :: d_step { !is_running && voting && !configured[3] && !IS_LISTED(_pid) -> configured[3] = _pid }
  od
}
