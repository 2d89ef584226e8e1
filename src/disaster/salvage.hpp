#pragma once

// Recovers a ledger from the disks that have outlasted a cluster, any f seats' of which may be an attacker's.
//
//   1. remains       what each seat's disks say
//   2. trail         the journal, from a checkpoint and the blocks after it
//   3. reenactment   the ledger, from that whole journal, and from any later segments of the trusted seat
//   4. stragglers    signed requests that survivors hold outside any block: listed, and not executed
//
// The same disks and date always give the same ledger, so each operator can check the result alone.

#include "disaster/end_of_stores.hpp"
#include "disaster/in_force.hpp"
#include "disaster/remains.hpp"
#include "disaster/stragglers.hpp"
#include "disaster/trail.hpp"
#include "ledger/preload.hpp"

namespace keelhold {

struct SalvageOrders {
  std::vector<SurvivingDisk> disks;
  std::vector<PublicKey> opening_keys;  // of the gateways
  std::optional<Seat> trusted;          // settles what cannot be proved
  bool refuse_damage = false;           // rather than only report it, where it may hide a saved transfer
  LockChoices locks;
  // The disks in an early copy of a directory have intact logs, but the replicas that served wrote to others.
  // So if more logs than this have no block, all of those count as missing.
  std::size_t most_blank_logs = std::numeric_limits<std::size_t>::max();
  // Takes the balances from a stored checkpoint, and neither executes nor hands on what came before it. A
  // recovery then reads a day of history, where ten years would take months. It is off because until an audit
  // those balances are only the trusted seat's word. Turn it on when only stores survive, and their journal
  // is too long to wait for. See journal/checkpoints-in-stores.md.
  bool keep_stores = false;
  Time date;  // of this recovery: see numbering.hpp
  // With keep_stores: goes past segments that no survivor has intact, from the replicas' state or else the
  // trusted seat's newest stored checkpoint. It is off because the balances can then never be worked out
  // again, and the segment may only be on a disk that was not named. Turn it on when no backup has it.
  // See journal/bugs/w1100-a-hole-in-history-stops-every-recovery.md.
  bool accept_lost_history = false;
  // The latest that the root has signed. It comes into force whatever the disks show, or a recovery that has
  // lost a dismissal would bring the dismissed keys back.
  Delegation restated;
  // The highest that is known to have been in force. Likewise, but the disks may show a higher one.
  LedgerVersion restated_version = 0;
};

// The seats that have a log, and no block in it.
std::set<Seat> blank_logs(const Remains& remains);

struct Salvaged {
  Ledger ledger;    // closed
  Descent descent;  // all but the ledger's digest
  LeftOut left_out;
  std::optional<EndOfStores> end_of_stores;
  std::vector<StoreAhead> stores_ahead;  // none if the logs prove the ledger complete
  RecoveryTerms terms;
  bool has_gap_in_tail = false;  // the trusted seat's tail shows later entries, and some of those are lost
};

// Hands `sink` every sealed segment, in order. Rather than guess, it fails, and says what the operators must
// decide.
Expected<Salvaged> salvage(const Cluster& cluster, const SalvageOrders& orders, const SegmentSink& sink);

}  // namespace keelhold
