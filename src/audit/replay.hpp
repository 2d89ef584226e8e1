#pragma once

#include "audit/replay_state.hpp"
#include "protocol/command_result.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// Works out what each journal entry should have said, from the genesis file and the entries before it. The
// rules of each kind are in rules.hpp; those of their order are here. Movable.
class Replay {
 public:
  // Each takes 80 bytes at times. This is a minute of a busy ledger, and years of a quiet one.
  static constexpr u64 default_key_span = u64{1} << 21;

  // See KeyUses for `ring` and `key_span`, and Cluster for `opening_version`.
  explicit Replay(const Opening& opening, u64 ring = limits::remembered_calls,
                  u64 key_span = default_key_span, LedgerVersion opening_version = first_ledger_version);

  // By gateway. No entry shows them, and without them an admission that names rights cannot be checked.
  void take_founding_keys(std::span<const PublicKey> keys);

  void save(Bytes& out) const;
  // Takes what save() wrote, and trusts it.
  static std::optional<Replay> restore(codec::Reader& reader);

  // The next entry, of either format. A format 1 entry comes back restated, with the members of any accounts
  // whose money it moved. After a failure the replay is of no further use.
  Expected<Entry> apply(ByteView entry);
  void prefetch(ByteView entry) const;

  // Whether an ordered read of `account`, by its own member and at `position`, could have said this now.
  Expected<> check_read(AccountId account, Position position, const ReadResult& read) const;
  // The checks that wait for the end: nothing is left half done, no key is used twice, and the balances add
  // up to the money that was created.
  Expected<> check_end();

  u64 entries() const { return state_.entries; }
  // Of the next entry, unless a recovery wrote that.
  Position position() const { return state_.position; }
  const replay::State& state() const { return state_; }

 private:
  Replay() = default;

  Expected<> check_can_follow(ByteView entry) const;
  Expected<Entry> follow_format1(ByteView bytes);
  Expected<Entry> follow_format3(ByteView bytes);
  Expected<> begin_format3();
  Expected<> check_order(const Entry& entry);
  Expected<> end_expiries(Time time);
  void complete_sides(Entry& right);

  replay::State state_;
  LedgerVersion opening_version_ = first_ledger_version;
};

}  // namespace keelhold
