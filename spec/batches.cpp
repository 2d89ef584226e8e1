// Explicit-state search of ordering with its batches, for spec/check. Four seats: honest A, B and C, and a
// hostile one.
//
// FAULT PHASE, in every interleaving. The hostile seat has cast every vote and leads every view. A hostile
// door has written x1, its child x2, and y1, a rival of x1. Any replica loses power at any step, any number
// of times, and up to `olds` of them come back with old disks, any number of times. CALM PHASE, from every
// state of the fault phase. Messages arrive, and honest seats lead in every order. The hostile seat votes for
// nothing and serves nothing, but shows old locks and lies in its summaries. The door goes on.
//
//   AGREE      one block is decided at a height
//   AUTHENTIC  no decided prefix executes a forged batch
//   DURABLE    a decided prefix has its batches on f+k+1 honest disks, less the old ones
//   LIVE       a new block is executed by A, B and C within six honest leaders
//   KEEPS      the first honest leader gets all that it proposes executed, so it is not deposed
//
// Taken as given: a view has one prepare certificate for each height (spec/ordering.pml), and a record that
// two witnesses have is never forgotten (witnesses.pml). A replica gets a batch at the last moment and drops
// it at the first.
//
// spare_batches.cpp has six seats, and so five honest ones. In the calm phase any one of those is down.
#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <utility>
#include <vector>
using u8 = uint8_t;
using u32 = uint32_t;
using u64 = uint64_t;

#ifndef SPARES
#define SPARES 0
#endif
constexpr int HONEST = 3 + 2 * SPARES, QUORUM = 3 + SPARES;  // the calm phase has just a quorum

enum Batch : u8 { x1 = 1, x2 = 2, y1 = 4 };
enum Block : u8 { NONE, PLAIN, X1, X2, Y1, HANDOVER, BLOCKS };  // PLAIN names no batch of the hostile door
const char* block_name[] = {"-", "plain", "tip(x1)", "tip(x2)", "tip(y1)", "handover"};
const u8 chain[BLOCKS] = {0, 0, x1, x1 | x2, y1, 0}, number[BLOCKS] = {0, 0, 1, 2, 1, 0},
         above[3] = {x1 | x2 | y1, x2, 0};
u8 rivals(u8 set) {
  return (set & x1 ? y1 : 0) | (set & y1 ? x1 : 0);
}

enum Wait {
  MEMORY,
  SYNCED,
  MARKED
};  // MARKED: prepares say whether they are synced, and a lock needs f+1 that are
enum Cure {
  NO_CURE,
  FILTER,
  FORGET,
  VOID
};  // for a lock without batches. All three make every vote wait for the batches.
// FILTER: a leader counts a view change only once it holds them. FORGET: also, a restart drops a lock whose
// batches are not on the disk. VOID: a new view passes over a lock whose batches 2f+1 seats lack.
#define OPTIONS(X)                                                                                         \
  X(waits, SYNCED) /* what a prepare waits for */                                                          \
  X(cure, NO_CURE)                                                                                         \
  X(witnesses, 1)  /* a lock goes to witnesses, beside the local sync */                                   \
  X(wholechain, 1) /* a prepare covers the lane down to the executed tip (0: to the block before) */       \
  X(bydigest, 1)   /* rivals are kept side by side (0: the later replaces the earlier) */                  \
  X(keep,                                                                                                  \
    1) /* prepared batches stay until that height executes (0: until the view ends, unless locked here) */ \
  X(adoptholds, 1)         /* f+1 prepares do not excuse a replica from holding the batches */             \
  X(trustlocks, 1)         /* a carried block is not authenticated again */                                \
  X(proof, 1)              /* the leader sends f+1 summaries with a batch (0: it goes by its own tags) */  \
  X(preparers, QUORUM - 1) /* the honest prepares that make a lock */                                      \
  X(batches, x1 | x2 | y1)                                                                                 \
  X(unsigned_, 0) /* batches with a false signature, whose tags are good wherever the attacker likes */    \
  X(forged, 0)    /* batches with a false signature and no good tag */                                     \
  X(handover, 1) X(heights, 2) X(views, 2) X(cuts, 1) X(olds, 1) X(trace, 0) X(stop, 0)
#define DECLARE(name, value) int name = value;
namespace opt {
OPTIONS(DECLARE)
}
using namespace opt;

constexpr int H = 2;  // heights of the fault phase, both in the pipeline at once
u8 make_lock(int view, int block) {
  return (view + 1) * 8 + block;
}
struct Replica {
  u8 mem : 3, disk : 3, prepared : 2;  // `prepared` and `committed` have a bit for each height, in this view
  u8 tagged : 3, committed : 2, old : 1, unused : 2;
  u8 pin[H], lock[H], executed, executed_on_disk;

  bool operator==(const Replica&) const = default;
};
struct State {
  Replica r[HONEST];
  u8 certificate[H][BLOCKS];  // 1 + the latest view with 2f+1 prepares
  u8 carried[H], open[H];     // what some valid NewView of this view allows
  u8 proposed[H], marked[H], decided[H];
  u8 vouched, view;  // vouched: forged batches under a block that an honest seat has prepared

  bool operator==(const State&) const = default;
};

int lane_at(const u8* decided, int height) {
  int n = 0;
  for (int h = 0; h < height; ++h) n = std::max<int>(n, number[decided[h]]);
  return n;
}
u8 needs(int block, const u8* decided, int executed) {
  return chain[block] & above[lane_at(decided, executed)];
}
u8 logged(const u8* decided, int executed) {
  u8 s = 0;
  for (int h = 0; h < executed; ++h) s |= needs(decided[h], decided, h);
  return s;
}
bool is_closed(const u8* decided, int executed) {
  return executed > 0 && decided[0] == HANDOVER;
}

// ---------------------------------------------------------------- calm phase
constexpr int CALM_H = 16;
// shows: 0 no view change, 1 one with `lock`, 2 one with the newest locks. The door gives `tip` to the
// leader, with good tags, and to `helpers` followers. The hostile seat lists it, to the leader alone.
struct Ploy {
  int shows;
  u8 lock[H];
  int leaves_out, tip, helpers;
};
struct Calm {
  u8 mem[QUORUM], tagged[QUORUM], executed[QUORUM], lock[QUORUM][CALM_H], decided[CALM_H], knows[CALM_H],
      newest[CALM_H], fresh[CALM_H];
  int view;
  bool disagreed, talk;

  u8 served() const {
    u8 s = 0;
    for (int i = 0; i < QUORUM; ++i) s |= mem[i] | logged(decided, executed[i]);
    return s;
  }
  u8 wants(int i, int h, int block) const { return h < executed[i] ? 0 : needs(block, decided, executed[i]); }
  bool fetch(int i, u8 want) {
    if (want & ~served()) return false;
    mem[i] |= want;
    return true;
  }
  u8 word() const {
    u8 once = 0, twice = 0;
    for (u8 set : tagged) twice |= once & set, once |= set;
    return twice;
  }
  bool believes(int i, u8 want) const { return !(want & (unsigned_ | forged) & ~tagged[i] & ~word()); }
  int least_executed() const { return std::ranges::min(executed); }
  bool execute_all() {
    bool any = false;
    for (bool again = true; std::exchange(again, false);)
      for (int i = 0; i < QUORUM; ++i) {
        const int h = executed[i];
        if (h >= CALM_H || is_closed(decided, h)) continue;
        const bool attested = std::ranges::count_if(executed, [&](u8 one) { return one > h; }) >= 2;
        if (!(knows[h] || attested) || !fetch(i, needs(decided[h], decided, h))) continue;
        ++executed[i], any = again = true;
      }
    return any;
  }
  bool counts(int leader, const u8* locks) {
    if (cure != FILTER && cure != FORGET) return true;
    for (int h = 0; h < CALM_H; ++h)
      if (!fetch(leader, wants(leader, h, locks[h] % 8))) return false;
    return true;
  }
  bool has_progressed() const {
    if (is_closed(decided, least_executed()))
      return true;  // the next epoch starts with empty lanes and no locks
    for (int h = 0; h < least_executed(); ++h)
      if (fresh[h]) return true;
    return false;
  }
  bool prepares(int i, int leader, int h, int block, bool is_carried) {
    const u8 want = wants(i, h, block);
    if (is_carried) return (!cure || fetch(i, want)) && (trustlocks || believes(i, want));
    if (want && is_closed(decided, executed[i])) return false;
    if (want & ~(mem[i] | mem[leader])) return false;  // the leader sends what it holds, and nobody fetches
    mem[i] |= want;
    if (proof) tagged[i] |= want & tagged[leader];  // the leader's summary and the hostile seat's
    return believes(i, want);
  }
  // True if all that the leader proposed was executed everywhere.
  bool run_view(int leader, const Ploy& ploy) {
    ++view;
    execute_all();
    if (is_closed(decided, least_executed())) return true;
    u8 shown[CALM_H] = {}, block[CALM_H] = {};
    if (ploy.shows == 1) std::copy_n(ploy.lock, H, shown);
    if (ploy.shows == 2) std::copy_n(newest, CALM_H, shown);
    const u8* quorum[QUORUM] = {lock[leader]};
    int size = counts(leader, lock[leader]);
    if (ploy.shows && counts(leader, shown)) quorum[size++] = shown;
    for (int k = 0; k < QUORUM - 1 && size < QUORUM; ++k) {
      const int i = (leader + 1 + (k + ploy.leaves_out) % (QUORUM - 1)) % QUORUM;
      if (counts(leader, lock[i])) quorum[size++] = lock[i];
    }
    if (size < QUORUM) {
      if (talk) printf("      leader %c cannot count a quorum of view changes\n", 'A' + leader);
      return false;
    }
    int top = 0;
    for (int h = 0; h < CALM_H; ++h) {
      u8 best = 0;
      for (const u8* locks : quorum)
        if (cure != VOID || !(wants(leader, h, locks[h] % 8) & ~served())) best = std::max(best, locks[h]);
      if (best) block[h] = best % 8, top = h + 1;
    }
    for (int h = 0; h < top; ++h)
      if (!block[h]) block[h] = PLAIN;
    const int carried = top;
    top = std::max<int>(top, executed[leader]);
    if (!is_closed(decided, executed[leader])) {
      if (const u8 want = needs(ploy.tip, decided, executed[leader]); want && !(want & forged)) {
        for (int k = 0; k <= ploy.helpers; ++k) {
          const int i = (leader + k) % QUORUM;
          if (!is_closed(decided, executed[i])) mem[i] |= want, tagged[i] |= want;
        }
        block[top] = ploy.tip, fresh[top++] = 1;
      }
      block[top] = PLAIN, fresh[top++] = 1;  // honest traffic, or a handover
    }
    do {
      for (int h = 0; h < top; ++h) {
        int votes = 0;
        for (int i = 0; i < QUORUM && block[h]; ++i) votes += prepares(i, leader, h, block[h], h < carried);
        if (votes < QUORUM) continue;
        for (u8* locks : lock) locks[h] = newest[h] = make_lock(view, block[h]);
        if (decided[h] && decided[h] != block[h]) disagreed = true;
        decided[h] = block[h], knows[h] = 1;
      }
    } while (execute_all());
    if (talk) {
      printf("      leader %c proposes", 'A' + leader);
      for (int h = 0; h < top; ++h) printf(" %s%s", block_name[block[h]], h < carried ? "*" : "");
      printf(" (* carried); all have executed %d\n", least_executed());
    }
    return least_executed() >= top || is_closed(decided, least_executed());
  }
};

enum Property { AGREE, AUTHENTIC, DURABLE, LIVE, KEEPS, PROPERTIES };
const char* property_name[] = {"AGREE", "AUTHENTIC", "DURABLE", "LIVE", "KEEPS"};

int calm_once(const State& s, const Ploy& ploy, int first, int stride, bool talk) {
  Calm c{};
  c.view = s.view, c.talk = talk;
  for (int i = 0; i < QUORUM; ++i)
    c.mem[i] = s.r[i].mem, c.tagged[i] = s.r[i].tagged, c.executed[i] = s.r[i].executed,
    std::copy_n(s.r[i].lock, H, c.lock[i]);
  for (int h = 0; h < H; ++h) {
    c.decided[h] = s.decided[h];
    for (int b = PLAIN; b < BLOCKS; ++b)
      if (s.certificate[h][b]) c.newest[h] = std::max(c.newest[h], make_lock(s.certificate[h][b] - 1, b));
  }
  const int broken = c.run_view(first, ploy) ? 0 : 1 << KEEPS;
  for (int k = 1; k < 6 && !c.has_progressed(); ++k) c.run_view((first + k * stride) % QUORUM, ploy);
  return broken | (c.has_progressed() ? 0 : 1 << LIVE) | (c.disagreed ? 1 << AGREE : 0);
}

int calm_among_the_first(const State& s, int explain) {
  std::vector<u8> locks[H];
  for (int h = 0; h < H; ++h) {
    locks[h] = {0};
    for (int b = PLAIN; b < BLOCKS; ++b)
      if (s.certificate[h][b]) locks[h].push_back(make_lock(s.certificate[h][b] - 1, b));
  }
  std::vector<Ploy> ploys;
  for (int tip : {NONE, X1, X2, Y1})
    for (int helpers = 0; helpers <= (chain[tip] & unsigned_ ? 1 : 0); ++helpers) {
      if (chain[tip] & ~batches) continue;
      ploys.push_back({0, {}, 0, tip, helpers});
      for (int out = 0; out < QUORUM - 1; ++out) {
        ploys.push_back({2, {}, out, tip, helpers});
        for (u8 a : locks[0])
          for (u8 b : locks[1]) ploys.push_back({1, {a, b}, out, tip, helpers});
      }
    }
  int broken = 0;
  for (const Ploy& ploy : ploys)
    for (int first = 0; first < QUORUM; ++first)
      for (int stride : {1, QUORUM - 1}) {
        const int found = calm_once(s, ploy, first, stride, false);
        if (found & explain) {
          printf("    calm: hostile view change %s [%s %s]; the door gives the leader %s\n",
                 ploy.shows == 0   ? "none"
                 : ploy.shows == 1 ? "with"
                                   : "newest",
                 block_name[ploy.lock[0] % 8], block_name[ploy.lock[1] % 8], block_name[ploy.tip]);
          return calm_once(s, ploy, first, stride, true);
        }
        broken |= found;
        if (!(found >> KEEPS & 1)) break;  // one leader was enough, so the order of the rest is of no account
      }
  return broken;
}

int calm(State s, int explain = 0) {
  int broken = calm_among_the_first(s, explain);
  for (int down = 0; SPARES && down < QUORUM && !(broken & explain); ++down) {
    std::swap(s.r[down], s.r[QUORUM]);
    broken |= calm_among_the_first(s, explain);
  }
  return broken;
}

// ---------------------------------------------------------------- fault phase
enum Verb : u8 { PREPARE, SAVE, COMMIT, EXECUTE, SYNC, CUT, OLD, NEW_VIEW };
struct Step {
  u8 verb, who, height, what;
};

u8 kept(const State& s, const Replica& r, int executed) {
  u8 set = 0;
  for (int h = executed; h < H; ++h) set |= r.pin[h];
  set &= is_closed(s.decided, executed) ? 0 : above[lane_at(s.decided, executed)];
  for (int h = 0; h < H && cure; ++h) set |= chain[r.lock[h] % 8];
  return set;
}
void drop(const State& s, Replica& r) {
  r.mem &= kept(s, r, r.executed), r.tagged &= r.mem;
}
void flush(Replica& r) {
  r.executed_on_disk = r.executed, r.disk = r.mem;
  for (int h = 0; h < r.executed; ++h) r.pin[h] = 0;
}
void take(Replica& r, int h, u8 want) {
  if (!bydigest) r.mem &= ~rivals(want);
  r.mem |= want, r.pin[h] |= want;
}
void restart(const State& s, Replica& r) {
  r.executed = r.executed_on_disk, r.mem = r.disk;
  r.tagged = 0;  // a new process has new keys
  for (int h = 0; h < H; ++h) {
    r.pin[h] &= r.disk;
    if (cure == FORGET && h >= r.executed && (needs(r.lock[h] % 8, s.decided, r.executed) & ~r.disk))
      r.lock[h] = 0;
  }
}
int certified_now(const State& s, int h) {
  for (int b = PLAIN; b < BLOCKS; ++b)
    if (s.certificate[h][b] == s.view + 1) return b;
  return NONE;
}

int count(const State& s, auto holds) {
  return std::ranges::count_if(s.r, holds);
}

template <class Emit>
void prepare(const State& s, u8 i, u8 h, u8 b, bool syncs, Emit emit) {
  const Replica& r = s.r[i];
  const bool is_carried = s.carried[h] >> b & 1, is_free = (is_carried && !cure) || !chain[b];
  const bool is_second = s.proposed[h] || is_free;  // prepares that change no replica are cast in one step
  if (!is_carried && (!s.open[h] || (b == HANDOVER && (!handover || h > 0)) || (chain[b] & ~batches))) return;
  u8 want = h < r.executed || (is_carried && !cure) || (is_second && !adoptholds)
                ? 0
                : needs(b, s.decided, r.executed);
  if (!wholechain && h > 0 && b == X2) want &= x2;  // the leader has shown it tip(x1) at the height before
  if ((want && is_closed(s.decided, r.executed)) || (want & forged & ~s.vouched)) return;
  State t = s;
  Replica& n = t.r[i];
  take(n, h, want);
  n.tagged |= want & unsigned_;
  if (syncs && (want & ~n.disk)) flush(n);
  t.proposed[h] = b, n.prepared |= 1 << h;
  if (wholechain) t.vouched |= chain[b] & forged;
  if (waits == MARKED && !(want & ~n.disk)) t.marked[h] = 1;
  if (is_free || count(t, [&](const Replica& one) { return one.prepared >> h & 1; }) >= preparers) {
    if (waits == MARKED && !t.marked[h]) return;
    t.certificate[h][b] = s.view + 1, t.carried[h] = t.open[h] = t.marked[h] = 0;
    for (Replica& one : t.r) one.prepared &= ~(1 << h);
  }
  emit(t, {PREPARE, i, h, b}, 0);
}

template <class Emit>
void successors(const State& s, Emit emit) {
  const int old_disks = count(s, [](const Replica& one) { return one.old; });
  for (u8 i = 0; i < HONEST; ++i) {
    const Replica& r = s.r[i];
    for (u8 h = 0; h < static_cast<u8>(heights); ++h) {
      const u8 locked = certified_now(s, h), lock = make_lock(s.view, locked);
      for (u8 b = PLAIN; b < BLOCKS && !locked && !(r.prepared >> h & 1); ++b) {
        if (s.proposed[h] && s.proposed[h] != b) continue;
        if (waits != MEMORY) prepare(s, i, h, b, true, emit);
        if (waits != SYNCED) prepare(s, i, h, b, false, emit);
      }
      if (!locked || (r.committed >> h & 1)) continue;
      State t = s;
      Replica& n = t.r[i];
      n.lock[h] = lock;
      if (cure && h >= r.executed) take(n, h, needs(locked, s.decided, r.executed));
      if (witnesses) emit(t, {SAVE, i, h, locked}, 0);  // the witnesses have it, and the disk not yet
      flush(n);
      n.committed |= 1 << h;
      int broken = 0;
      if (count(t, [&](const Replica& one) { return one.committed >> h & 1; }) >= QUORUM - 1) {
        if (s.decided[h] && s.decided[h] != locked)
          broken = 1 << AGREE;
        else
          t.decided[h] = locked;
      }
      if (t.decided[h] == locked)
        for (Replica& one : t.r) one.committed &= ~(1 << h);  // they can show nothing more
      emit(t, {COMMIT, i, h, locked}, broken);
    }
    if (r.executed < H && !is_closed(s.decided, r.executed) &&
        s.decided[r.executed]) {  // the hostile seat may serve it
      State t = s;
      ++t.r[i].executed, drop(t, t.r[i]);
      emit(t, {EXECUTE, i, r.executed, s.decided[r.executed]}, 0);
    }
    {
      State t = s;
      flush(t.r[i]);
      emit(t, {SYNC, i}, 0);
    }
    if (cuts) {
      State t = s;
      restart(t, t.r[i]);
      emit(t, {CUT, i}, 0);
    }
    for (u8 back_to = 0; back_to <= r.executed_on_disk && (r.old || old_disks < olds); ++back_to) {
      State t = s;
      Replica& n = t.r[i];
      n.old = 1, n.disk = 0, n.executed_on_disk = back_to;
      if (!witnesses) n.lock[0] = n.lock[1] = 0;
      restart(t, n);
      emit(t, {OLD, i, back_to}, 0);
    }
  }
  if (s.view + 1 >= views) return;
  State t = s;  // whatever any NewView allows
  ++t.view;
  for (int h = 0; h < H; ++h) {
    t.carried[h] = t.open[h] = t.proposed[h] = t.marked[h] = 0;
    for (unsigned chosen = 0; chosen < 1U << HONEST; ++chosen) {
      if (std::popcount(chosen) != QUORUM - 1) continue;
      std::vector<Replica> shown;
      for (int i = 0; i < HONEST; ++i)
        if (chosen >> i & 1) shown.push_back(s.r[i]);
      const auto lacks = [&](const Replica& r, u8 lock) {
        return h >= r.executed && (needs(lock % 8, s.decided, r.executed) & ~r.mem);
      };
      u8 best = 0;
      for (const Replica& p : shown)
        if (cure != VOID ||
            !std::ranges::all_of(shown, [&](const Replica& q) { return lacks(q, p.lock[h]); }))
          best = std::max(best, p.lock[h]);
      if (best)
        t.carried[h] |= 1 << best % 8;
      else
        t.open[h] = 1;
      for (int b = PLAIN; b < BLOCKS; ++b)
        if (s.certificate[h][b] && make_lock(s.certificate[h][b] - 1, b) > best) t.carried[h] |= 1 << b;
    }
  }
  for (Replica& r : t.r) {
    r.prepared = r.committed = 0;
    if (keep) continue;
    for (int h = 0; h < H; ++h) r.pin[h] &= chain[r.lock[h] % 8];
    drop(t, r);
  }
  emit(t, {NEW_VIEW}, 0);
}

int invariants(const State& s) {
  int broken = 0;
  for (int h = 0; h < H && s.decided[h] && !is_closed(s.decided, h); ++h)
    for (u8 batch : {x1, x2, y1}) {
      if (!(needs(s.decided[h], s.decided, h) & batch)) continue;
      if (batch & forged) broken |= 1 << AUTHENTIC;
      int disks = 0;
      for (const Replica& r : s.r)
        disks += r.old || ((r.disk | logged(s.decided, r.executed_on_disk)) & batch);
      if (disks < QUORUM - 1) broken |= 1 << DURABLE;
    }
  return broken;
}

// Whole states, up to a renaming of the honest replicas. Nothing is taken on a hash's word.
struct Set {
  std::vector<State> items;
  std::vector<u32> table = std::vector<u32>(1 << 16);
  static u64 hash(const State& s) {
    u64 w[(sizeof s + 7) / 8] = {}, h = 0;
    memcpy(w, &s, sizeof s);
    for (u64 x : w) h = (h ^ x) * 0x9e3779b97f4a7c15, h ^= h >> 31;
    return h;
  }
  static State sorted(State s) {
    u64 w[HONEST];
    static_assert(sizeof w == sizeof s.r);
    memcpy(w, s.r, sizeof w);
    std::sort(w, w + HONEST);
    memcpy(s.r, w, sizeof w);
    return s;
  }
  u32& place(const State& key) {
    for (u64 at = hash(key);; ++at) {
      u32& e = table[at & (table.size() - 1)];
      if (!e) return e;
      const State other = sorted(items[e - 1]);
      if (other == key) return e;
    }
  }
  bool add(const State& s) {
    if (items.size() * 3 > table.size()) {
      table.assign(table.size() * 4, 0);
      for (u32 k = 0; k < items.size(); ++k) place(sorted(items[k])) = k + 1;
    }
    u32& e = place(sorted(s));
    if (e) return false;
    items.push_back(s), e = items.size();
    return true;
  }
};

void print(const Step& p) {
  const int who = 'A' + p.who;
  const char* what = block_name[p.what];
  switch (p.verb) {
    case PREPARE:
      printf("    %c prepares %s at height %d\n", who, what, p.height + 1);
      break;
    case SAVE:
      printf("    %c's witnesses save its lock on %s at height %d\n", who, what, p.height + 1);
      break;
    case COMMIT:
      printf("    %c syncs its lock and commits %s at height %d\n", who, what, p.height + 1);
      break;
    case EXECUTE:
      printf("    %c executes %s at height %d\n", who, what, p.height + 1);
      break;
    case SYNC:
      printf("    %c syncs\n", who);
      break;
    case CUT:
      printf("    %c loses power and restarts\n", who);
      break;
    case OLD:
      printf("    %c restarts on an old disk, at height %d\n", who, p.height);
      break;
    default:
      printf("    view change\n");
  }
}

int main(int argc, char** argv) {
#define ENTRY(name, value) {#name, &(name)},
  const std::map<std::string, int*> options = {OPTIONS(ENTRY)};
  for (int k = 1; k < argc; ++k) {
    char* eq = strchr(argv[k], '=');
    *options.at(std::string(argv[k], eq)) = atoi(eq + 1);
  }
  Set seen, calmed;
  std::vector<std::pair<u32, Step>> origin{{}};
  State start;
  memset(&start, 0, sizeof start);
  start.open[0] = start.open[1] = 1;
  seen.add(start);
  int broken = 0;
  const auto report = [&](int found, u32 at, const Step* last) {
    for (int p = 0; p < PROPERTIES && trace; ++p) {
      if (!((found & ~broken & (stop ? stop : ~0)) >> p & 1)) continue;
      printf("  %s fails:\n", property_name[p]);
      std::vector<Step> path;
      for (u32 k = at; k; k = origin[k].first) path.push_back(origin[k].second);
      for (auto step = path.rbegin(); step != path.rend(); ++step) print(*step);
      if (last)
        print(*last);
      else if (p >= LIVE || p == AGREE)
        calm(seen.items[at], 1 << p);
    }
    broken |= found;
  };
  u32 at = 0;
  for (; at < seen.items.size() && !(stop && (broken & stop) == stop); ++at) {
    const State s = seen.items[at];
    State core = s;  // all that the calm phase reads
    for (Replica& r : core.r)
      r.disk = r.prepared = r.committed = r.old = r.pin[0] = r.pin[1] = r.executed_on_disk = 0;
    for (int h = 0; h < H; ++h)
      core.carried[h] = core.open[h] = core.proposed[h] = core.marked[h] = core.vouched = 0;
    report(invariants(s) | (calmed.add(core) ? calm(s) : 0), at, nullptr);
    successors(s, [&](const State& t, Step step, int found) {
      if (found)
        report(found, at, &step);
      else if (t != s && seen.add(t))
        origin.push_back({at, step});
    });
  }
  std::string finding;
  for (int p = 0; p < PROPERTIES; ++p) {
    if ((broken & (stop ? stop : ~0)) >> p & 1)
      finding += std::string(finding.empty() ? "" : " ") + property_name[p];
  }
  printf("%s\n%zu\n", finding.empty() ? "holds" : finding.c_str(), seen.items.size());
}
