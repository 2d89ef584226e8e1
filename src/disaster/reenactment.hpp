#pragma once

#include "disaster/format1_reenactment.hpp"
#include "ledger/ledger.hpp"
#include "ledger/ledger_replay.hpp"

namespace keelhold {

// Makes a ledger from the opening and a journal alone, by doing again what each entry says was asked. So no
// balance and no spent key is taken from any survivor.
class Reenactment {
 public:
  // No entry shows when format 1 ended. Without that time, it takes that of the nearest entry.
  Reenactment(const Cluster& cluster, std::span<const PublicKey> opening_keys,
              std::optional<Time> format1_ended = {});
  // Goes on from a state that is taken as given. `last_entry` is empty if its journal is.
  Reenactment(const Cluster& cluster, LedgerState state, const Journal& journal, ByteView last_entry);

  // One whole entry of either format, untrusted. It is held back until its call, its closing of a window, or
  // its block's expiries are whole. After a failure this is of no further use.
  Expected<> add(ByteView entry);
  // The entries so far end with a block, so none is held back any more.
  Expected<> end_block();

  // Of the entries that are not held back.
  Journal& journal() { return journal_; }
  Time time() const { return time_; }
  // With those that are.
  u64 size() const { return journal_.size() + held_count_; }

  // What a version of the next segment to be sealed adds. Nothing unless it begins with the entries so far.
  std::optional<ByteView> rest_of(ByteView segment) const;
  // A copy to try entries on. It rebuilds the state's indexes.
  Reenactment fork();

  // Gives up what is held back.
  Expected<Ledger> finish() &&;

 private:
  Reenactment(const Reenactment& original, std::variant<Format1Reenactment, LedgerReplay> replay);

  Expected<> add_format1(ByteView entry);
  Expected<> begin_format3(Time time);
  tl::unexpected<Error> broken() const;

  const Cluster& cluster_;
  std::optional<Time> format1_ended_;
  std::variant<Format1Reenactment, LedgerReplay> replay_;
  Journal journal_;
  Time time_;
  BlockSeed seed_{};
  Bytes held_;
  u64 held_count_ = 0;
  EntryFrame last_held_;
};

}  // namespace keelhold
