#pragma once

#include <map>

#include "protocol/consistency_check.hpp"
#include "warden/keeper.hpp"

namespace keelhold {

// The last step of every wipe of a replica's disk. The agent holds the order back, and reports the disk's
// DiskMark. If the attested journal continues that, the wipe goes ahead. If not, the ledger has forked,
// and the disk is set aside. No process need run on the disk, and the warden need remember nothing.
class ForkCheck : Keeper {
 public:
  ForkCheck(const Cluster& cluster, const WardenSettings& settings, const SigningKey& key, Runtime& runtime,
            WardenState& state, Pool& pool, RosterWatch& watch)
      : Keeper(cluster, settings, runtime, state, pool, watch), cluster_(cluster), key_(key) {}

  void on_answer(const JournalRun& run);
  // `lacks_host` if a rebuild waits for an empty bay.
  void decide(bool lacks_host);

 private:
  struct Inquiry {
    DiskMark mark;
    u64 query = 0;
    std::optional<u64> read;  // of the ledger
    std::optional<ConsistencyCheck> check;
    Time began;
    Time ask_at;
  };

  bool is_given_up(SegmentNumber segment) const;
  std::optional<bool> is_continued(Inquiry& inquiry, const BlockHeader& header, bool lacks_host);

  const Cluster& cluster_;
  const SigningKey& key_;
  std::map<Place, Inquiry> inquiries_;
  u64 last_query_ = 0;
};

}  // namespace keelhold
