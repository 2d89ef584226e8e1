#include "audit/audit.hpp"

#include <deque>
#include <map>
#include <ranges>

#include "audit/any_entry.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Change it with what is saved.
constexpr std::string_view progress_domain = "keelhold/audit-progress/3";
// No read is in flight between two rounds, so a large ledger gets longer ones, and not more.
constexpr u64 max_rounds = 32;
// A worker may be reading a whole segment of a store, which takes as long as replaying about this many
// slices.
constexpr std::size_t slices_ahead = 64;
constexpr std::size_t lookahead = 8;

class Auditor {
 public:
  Auditor(const Cluster& cluster, AuditSource& source, const EntryObserver& observer, Replay replay)
      : cluster_(cluster),
        source_(source),
        observer_(observer),
        slice_entries_(slice_entries(cluster)),
        replay_(std::move(replay)) {}

  const replay::State& state() const { return replay_.state(); }
  void take_founding_keys(std::span<const PublicKey> keys) { replay_.take_founding_keys(keys); }

  Bytes save(const NetPositions* nets) const {
    Bytes saved = encode(cluster_.ledger_id());
    append_encoded(saved, slice_roots_);
    append_encoded(saved, open_slice_);
    append_encoded(saved, nets != nullptr ? nets->remainder() : NetPositions::Remainder{replay_.position()});
    replay_.save(saved);
    append_encoded(saved, digest_of_encoding(progress_domain, saved));
    return saved;
  }

  Expected<> resume(ByteView saved, NetPositions* nets) {
    const ByteView contents = saved.first(saved.size() - std::min(saved.size(), sizeof(Digest)));
    codec::Reader reader(contents);
    Digest ledger{};
    NetPositions::Remainder remainder;
    const bool is_intact =
        std::ranges::equal(digest_of_encoding(progress_domain, contents), saved.subspan(contents.size())) &&
        reader.read(ledger) && reader.read(slice_roots_) && reader.read(open_slice_) && reader.read(remainder);
    auto restored = is_intact ? Replay::restore(reader) : std::nullopt;
    if (!restored) return failure("the saved state is damaged, or is not that of an audit by this release");
    if (ledger != cluster_.ledger_id()) return failure("the saved state is that of another ledger");
    replay_ = std::move(*restored);
    resumed_at_ = replay_.position();
    resumed_after_ = replay_.state().time;
    if (nets != nullptr) nets->resume(remainder, resumed_at_);
    other_cause_ =
        fmt::format(", or a recovery has lost some of the audited entries before position {}", resumed_at_);
    return {};
  }

  // A last slice that is not whole stays open, and is compared with what is fetched.
  Expected<> replay_copy(std::istream& copy, const Workers& workers) {
    JobsInOrder<HashedSlice> slices(workers, slices_ahead);
    const auto replay_ready = [&](bool are_all_due) -> Expected<> {
      while (are_all_due ? !slices.empty() : slices.is_full()) {
        if (const auto replayed = replay(slices.pop()); !replayed)
          return failure("in the copy, {}", replayed.error().message);
      }
      return {};
    };
    Bytes buffer(2 * slice_entries_ * max_entry_bytes);
    for (std::size_t held = 0; copy;) {
      copy.read(reinterpret_cast<char*>(&buffer[held]), static_cast<std::streamsize>(buffer.size() - held));
      if (copy.bad()) return failure("cannot read the copy");
      ByteView rest = ByteView(buffer).first(held + static_cast<std::size_t>(copy.gcount()));
      const std::vector<ByteView> entries = split_entries(rest);
      for (std::span left(entries); left.size() >= (copy ? slice_entries_ : 1);) {
        const auto run = left.first(std::min<std::size_t>(left.size(), slice_entries_));
        const ByteView bytes(rest.data(), &run.back().back() + 1);
        slices.push([slice = HashedSlice{Bytes(bytes.begin(), bytes.end())}]() mutable {
          slice.root = root_of_run(split_entries(slice.entries));
          return std::move(slice);
        });
        left = left.subspan(run.size());
        rest = rest.subspan(bytes.size());
      }
      KEELHOLD_TRY(replay_ready(!copy || rest.size() == buffer.size()));
      if (!copy && !rest.empty()) return failure("the copy ends in the middle of an entry");
      if (rest.size() == buffer.size()) return failure("the copy holds something that is no entry");
      held = rest.size();
      std::ranges::copy(rest, buffer.begin());
    }
    if (replay_.entries() > 0) other_cause_ = ", or the copy is wrong";
    return {};
  }

  // The replay stands still while a round of balances is read, so no read is ever behind it.
  Expected<AuditReport> run(u64 accounts_per_round) {
    KEELHOLD_TRY(catch_up());
    // Later accounts are the next audit's: every round may find more.
    const u64 accounts = replay_.state().accounts.size();
    const Rounds rounds{accounts, std::max(accounts_per_round, accounts / max_rounds)};
    // A member's read also shows whose the account is, and a door gives the clerk only 50 pages a second.
    if (replay_.state().version < 3 || has_every_key(accounts)) KEELHOLD_TRY(compare_as_members(rounds));
    if (compared_ < accounts && replay_.state().version >= 3) KEELHOLD_TRY(compare_as_clerk(rounds));
    if (replay_.entries() < cluster_.first_entries())
      return failure("the journal lacks some of the {} entries that the genesis file gives it",
                     cluster_.first_entries());
    KEELHOLD_TRY(replay_.check_end());
    const replay::State& state = replay_.state();
    if (state.positions != cluster_.positions())
      return failure("the journal's positions do not leap as the genesis file says");
    AuditReport report{
        header_,     state.totals,   state.money,        accounts, compared_,
        resumed_at_, resumed_after_, state.keys.repeats, state.keys.first_repeat, state.open_window};
    // The replay lists members only from the first entry of format 3 on.
    for (MemberId id = 0; id < std::min<u64>(state.opening_institutions, limits::members); ++id)
      report.members.insert(id);
    for (const replay::Member& member : state.members) report.members.insert(member.id);
    return report;
  }

 private:
  struct LiveRead {
    AccountId account = 0;
    AuditSource::Reading reading;
  };

  struct Rounds {
    u64 accounts = 0;
    u64 length = 0;  // in accounts that are read
  };

  struct Plan {
    std::vector<AuditSource::Reads> orders;
    u64 end = 0;  // the row at which the next round begins
  };

  Expected<> catch_up() {
    const auto header = source_.newest_header();
    KEELHOLD_TRY(header);
    header_ = *header;
    if (header_.journal_size > replay_.entries()) {
      KEELHOLD_TRY(source_.read_journal(slice_roots_.count * slice_entries_, header_,
                                        [this](const HashedSlice& slice) { return replay(slice); }));
    }
    KEELHOLD_TRY(compare_due_reads());
    if (replay_.entries() != header_.journal_size || root() != header_.journal_root) {
      return failure("the journal's {} entries do not hash to the root attested at height {}{}",
                     replay_.entries(), header_.height, other_cause_);
    }
    if (!reads_.empty()) return failure("the cluster read an account past the end of its journal");
    return {};
  }

  Digest root() const {
    if (open_slice_.empty()) return slice_roots_.root();
    return slice_roots_.root(root_of_run(split_entries(open_slice_)));
  }

  Expected<> replay(const HashedSlice& slice) {
    if (std::ranges::mismatch(open_slice_, slice.entries).in1 != open_slice_.end()) {
      return failure("the journal has been rewritten before position {}{}", replay_.position(), other_cause_);
    }
    const std::vector<ByteView> entries = split_entries(slice.entries);
    KEELHOLD_TRY(check_recovered_root(entries));
    KEELHOLD_TRY(replay_entries(std::span(entries).subspan(replay_.entries() % slice_entries_)));
    if (entries.size() == slice_entries_) {
      slice_roots_.append(slice.root);
      open_slice_.clear();
    } else {
      open_slice_ = slice.entries;
    }
    return {};
  }

  // A recovered journal must begin with the entries whose root the operators signed.
  Expected<> check_recovered_root(std::span<const ByteView> slice) const {
    const auto& descent = cluster_.genesis().descent;
    const Position start = slice_roots_.count * slice_entries_;
    if (!descent || descent->journal_size <= start || descent->journal_size - start > slice.size()) return {};
    const auto last = slice.first(descent->journal_size - start);
    if (slice_roots_.root(root_of_run(last)) == descent->journal_root) return {};
    return failure("the first {} entries are not those that the genesis file says were recovered",
                   descent->journal_size);
  }

  Expected<> replay_entries(std::span<const ByteView> entries) {
    for (std::size_t index = 0; index < entries.size(); ++index) {
      if (index + lookahead < entries.size()) replay_.prefetch(entries[index + lookahead]);
      KEELHOLD_TRY(compare_due_reads());
      const auto entry = replay_.apply(entries[index]);
      if (!entry) return failure("{}{}", entry.error().message, other_cause_);
      if (observer_) observer_(replay_.position() - 1, *entry, entries[index]);
    }
    return {};
  }

  Expected<> compare_due_reads() {
    for (; !reads_.empty() && reads_.front().reading.position <= replay_.position(); reads_.pop_front()) {
      const auto& [account, reading] = reads_.front();
      KEELHOLD_TRY(
          replay_.check_read(account, reading.position,
                             reading.balance ? ReadResult(*reading.balance) : ReadResult(DeclinedRead{})));
      ++compared_;
    }
    return {};
  }

  u64 orders_replayed() const {
    return replay_.state().totals.operator_orders + replay_.state().totals.stop_orders;
  }

  Expected<> compare_as_clerk(const Rounds& rounds) {
    for (u64 first = 0; first < rounds.accounts; first += rounds.length) {
      const auto readings = source_.read_as_clerk(first, std::min(first + rounds.length, rounds.accounts));
      KEELHOLD_TRY(readings);
      if (readings->empty()) return {};
      if (first == 0) compared_ = 0;
      for (u64 row = first; const AuditSource::Reading& reading : *readings)
        reads_.push_back({replay_.state().accounts.numbers.number_of(row++), reading});
      KEELHOLD_TRY(compare_round());
    }
    return {};
  }

  // A few members at a time, and all of their accounts. So orders are full, and a member's connections are
  // opened once.
  Expected<> compare_as_members(const Rounds& rounds) {
    std::vector<MemberId> members;
    for (const auto& [member, gateway] : find_readers()) members.push_back(member);
    std::ranges::sort(members);
    for (std::span<const MemberId> rest = members; !rest.empty();) {
      const auto group = rest.first(std::min(rest.size(), AuditSource::max_readers));
      for (u64 first = 0; first < rounds.accounts;) {
        const auto end = read_as_members(group, first, rounds);
        KEELHOLD_TRY(end);
        KEELHOLD_TRY(compare_round());
        first = *end;
      }
      rest = rest.subspan(group.size());
    }
    return {};
  }

  Expected<> compare_round() {
    const auto position_of = [](const LiveRead& read) { return read.reading.position; };
    if (!std::ranges::is_sorted(reads_, {}, position_of)) std::ranges::sort(reads_, {}, position_of);
    return catch_up();
  }

  // Returns the row at which the round ended.
  Expected<u64> read_as_members(std::span<const MemberId> group, u64 first, const Rounds& rounds) {
    Plan plan = plan_reads(group, first, rounds);
    auto results = source_.read_accounts(plan.orders);
    while (!results) {
      // Since the replay's header, the operators may have revoked one of those gateways, or changed its key.
      const u64 known_orders = orders_replayed();
      KEELHOLD_TRY(catch_up());
      if (orders_replayed() == known_orders) return tl::unexpected(results.error());
      plan = plan_reads(group, first, rounds);
      results = source_.read_accounts(plan.orders);
    }
    for (const AuditSource::Reads& order : plan.orders) {
      for (const AccountId account : order.accounts) reads_.push_back({account, results->at(reads_.size())});
    }
    return plan.end;
  }

  // `group` is sorted.
  Plan plan_reads(std::span<const MemberId> group, u64 first, const Rounds& rounds) {
    std::map<MemberId, AuditSource::Reads> filling;
    for (const auto& [member, gateway] : find_readers(group.front(), group.back())) {
      if (std::ranges::binary_search(group, member)) filling[member].gateway = gateway;
    }
    const replay::Accounts& accounts = replay_.state().accounts;
    Plan plan{.end = first};
    for (u64 planned = 0; plan.end < rounds.accounts && planned < rounds.length; ++plan.end) {
      const MemberId member = accounts.rows[plan.end].member;
      const auto found =
          member >= group.front() && member <= group.back() ? filling.find(member) : filling.end();
      if (found == filling.end()) continue;
      AuditSource::Reads& order = found->second;
      order.accounts.push_back(accounts.numbers.number_of(plan.end));
      ++planned;
      if (order.accounts.size() == limits::operations_per_request)
        plan.orders.push_back({order.gateway, std::exchange(order.accounts, {})});
    }
    for (auto& [member, order] : filling) {
      if (!order.accounts.empty()) plan.orders.push_back(std::move(order));
    }
    return plan;
  }

  bool has_every_key(u64 accounts) {
    const auto readers = find_readers();
    return std::ranges::all_of(
        std::span(replay_.state().accounts.rows).first(accounts),
        [&](const replay::Account& account) { return readers.contains(account.member); });
  }

  // For each of these members, the newest of its gateways whose key the source has.
  boost::unordered_flat_map<MemberId, GatewayId> find_readers(MemberId lowest = 0,
                                                              MemberId highest = ~MemberId{0}) {
    boost::unordered_flat_map<MemberId, GatewayId> readers;
    for (auto gateway = static_cast<GatewayId>(replay_.state().gateways.size()); gateway-- > 0;) {
      const MemberId member = replay_.state().gateways[gateway].member;
      if (member >= lowest && member <= highest && !readers.contains(member) && can_read_as(gateway))
        readers[member] = gateway;
    }
    return readers;
  }

  bool can_read_as(GatewayId number) {
    const replay::Gateway& gateway = replay_.state().gateways[number];
    const auto key = gateway.admitted ? source_.key_of(number) : std::nullopt;
    return key && (!gateway.key || gateway.key == key);
  }

  const Cluster& cluster_;
  AuditSource& source_;
  const EntryObserver& observer_;
  u64 slice_entries_;
  Replay replay_;
  BlockHeader header_;          // the replay goes this far, and no further
  SliceRoots slice_roots_;      // of the whole slices replayed
  Bytes open_slice_;            // what has been replayed after them
  std::deque<LiveRead> reads_;  // by position
  u64 compared_ = 0;
  Position resumed_at_ = 0;
  Time resumed_after_ = Time::min();
  std::string other_cause_;  // of a journal that seems wrong, besides a cluster that lies
};

}  // namespace

Expected<AuditReport> audit(const Cluster& cluster, AuditSource& source, const EntryObserver& observer,
                            const AuditOptions& options) {
  const bool resumes = options.progress != nullptr && !options.progress->empty();
  Auditor auditor(
      cluster, source, observer,
      Replay(resumes ? Opening{} : cluster.genesis().opening, cluster.remembered_calls(), options.key_span,
             cluster.opening_version()));
  if (resumes) {
    KEELHOLD_TRY(auditor.resume(*options.progress, options.nets));
    if (options.on_resume) KEELHOLD_TRY(options.on_resume(auditor.state()));
  }
  auditor.take_founding_keys(options.founding_keys);
  if (!resumes && options.copy != nullptr) KEELHOLD_TRY(auditor.replay_copy(*options.copy, options.workers));
  auto report = auditor.run(options.accounts_per_round);
  if (report && options.progress != nullptr) {
    *options.progress = Bytes();  // it is as large as the accounts
    *options.progress = auditor.save(options.nets);
  }
  return report;
}

}  // namespace keelhold
