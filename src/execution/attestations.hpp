#pragma once

#include <deque>
#include <map>

#include "consensus/context.hpp"
#include "protocol/door_messages.hpp"
#include "protocol/recovery_messages.hpp"

namespace keelhold {

// The recent headers of this replica, and who else has signed them.
class Attestations {
 public:
  static constexpr u64 headers_kept = 1024;

  explicit Attestations(const Process& process) : process_(process) {}

  // The header of a checkpoint, which is on disk. What went before is forgotten.
  void restart_at(const BlockHeader& header);
  // `mark` is that of the block's record in the log, or 0 if it was read from there.
  void on_executed(const BlockHeader& header, const Block& block, LogMark mark);
  // True if it is that seat's first for a height, and differs from this replica's header there.
  bool on_attestation(const Lease& from, const Attestation& attestation);

  Height oldest() const { return own_.front().header.height; }
  Height newest() const { return own_.back().header.height; }

  // This replica's own, signed when first asked for. `height` is between oldest() and newest().
  Attestation attestation(Height height);

  // Nothing until f other seats have signed the same.
  std::optional<AttestedHeader> attested(Height height);
  std::optional<AttestedHeader> newest_attested();
  std::optional<SyncedHeader> newest_synced(const std::function<bool(LogMark)>& is_synced, u64 probe) const;

  // f + 1 other seats attest another header than this replica's: its state is wrong, or the ledger has
  // forked.
  bool has_diverged() const { return divergence_.has_value(); }
  // What each side has signed at the first height where that was seen, as text. Empty unless it has diverged.
  std::string divergence() const { return divergence_.value_or(""); }

 private:
  struct Own {
    BlockHeader header;
    Digest digest{};
    Block block;
    LogMark mark = 0;
    std::optional<Endorsement> endorsement;
  };

  struct Seen {
    Digest digest{};
    Endorsement endorsement;
  };

  Own* find(Height height);
  std::vector<std::optional<Seen>*> agreeing_with(const Own& own);
  const Endorsement& endorsement_of(Own& own);
  void check_divergence(Height height);

  const Process& process_;
  std::deque<Own> own_;                                      // consecutive heights
  std::map<Height, std::vector<std::optional<Seen>>> seen_;  // by seat
  std::optional<std::string> divergence_;
};

}  // namespace keelhold
