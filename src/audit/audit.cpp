#include "audit/audit.hpp"

#include <deque>
#include <map>

#include "audit/any_entry.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Change it with what is saved.
constexpr std::string_view progress_domain = "keelhold/audit-progress/3";
// How many live balances may be waiting for the replay to reach their positions.
constexpr u64 accounts_per_round = 256 * 1024;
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
  Expected<> replay_copy(std::istream& copy) {
    Bytes buffer(2 * slice_entries_ * max_entry_bytes);
    for (std::size_t held = 0; copy;) {
      copy.read(reinterpret_cast<char*>(&buffer[held]), static_cast<std::streamsize>(buffer.size() - held));
      if (copy.bad()) return failure("cannot read the copy");
      ByteView rest = ByteView(buffer).first(held + static_cast<std::size_t>(copy.gcount()));
      const std::vector<ByteView> entries = split_entries(rest);
      for (std::span left(entries); left.size() >= (copy ? slice_entries_ : 1);) {
        const auto run = left.first(std::min<std::size_t>(left.size(), slice_entries_));
        const HashedSlice slice{Bytes(rest.data(), &run.back().back() + 1), root_of_run(run)};
        if (const auto replayed = replay(slice); !replayed)
          return failure("in the copy, {}", replayed.error().message);
        left = left.subspan(run.size());
        rest = rest.subspan(slice.entries.size());
      }
      if (!copy && !rest.empty()) return failure("the copy ends in the middle of an entry");
      if (rest.size() == buffer.size()) return failure("the copy holds something that is no entry");
      held = rest.size();
      std::ranges::copy(rest, buffer.begin());
    }
    if (replay_.entries() > 0) other_cause_ = ", or the copy is wrong";
    return {};
  }

  // The replay stands still while a round of balances is read, so no read is ever behind it.
  Expected<AuditReport> run() {
    KEELHOLD_TRY(catch_up());
    // Later accounts are the next audit's: every round may find more.
    const u64 accounts = replay_.state().accounts.size();
    for (u64 first = 0; first < accounts; first += accounts_per_round) {
      KEELHOLD_TRY(read_live(first, std::min(first + accounts_per_round, accounts)));
      KEELHOLD_TRY(catch_up());
    }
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
      KEELHOLD_TRY(replay_.check_read(account, reading.position, reading.result));
      ++compared_;
    }
    return {};
  }

  u64 orders_replayed() const {
    return replay_.state().totals.operator_orders + replay_.state().totals.stop_orders;
  }

  // As the members would, if there is a key for each of them.
  Expected<> read_live(u64 first, u64 end) {
    std::vector<AuditSource::Reads> orders = plan_reads(first, end);
    u64 planned = 0;
    for (const AuditSource::Reads& order : orders) planned += order.accounts.size();
    if (planned < end - first && replay_.state().version >= 3) KEELHOLD_TRY(read_as_clerk(first, end));
    if (reads_.empty()) KEELHOLD_TRY(read_as_members(std::move(orders), first, end));
    std::ranges::sort(reads_, {}, [](const LiveRead& read) { return read.reading.position; });
    return {};
  }

  Expected<> read_as_clerk(u64 first, u64 end) {
    const auto readings = source_.read_as_clerk(first, end);
    KEELHOLD_TRY(readings);
    for (const AuditSource::Reading& reading : *readings)
      reads_.push_back({replay_.state().accounts.numbers.number_of(first++), reading});
    return {};
  }

  Expected<> read_as_members(std::vector<AuditSource::Reads> orders, u64 first, u64 end) {
    auto results = source_.read_accounts(orders);
    while (!results) {
      // Since the replay's header, the operators may have revoked one of those gateways, or changed its key.
      const u64 known_orders = orders_replayed();
      KEELHOLD_TRY(catch_up());
      if (orders_replayed() == known_orders) return tl::unexpected(results.error());
      orders = plan_reads(first, end);
      results = source_.read_accounts(orders);
    }
    for (const AuditSource::Reads& order : orders) {
      for (const AccountId account : order.accounts) reads_.push_back({account, results->at(reads_.size())});
    }
    return {};
  }

  std::vector<AuditSource::Reads> plan_reads(u64 first, u64 end) {
    std::map<InstitutionId, AuditSource::Reads> filling;
    for (auto gateway = static_cast<GatewayId>(replay_.state().gateways.size()); gateway-- > 0;) {
      const InstitutionId institution = replay_.state().gateways[gateway].member;
      if (!filling.contains(institution) && can_read_as(gateway)) filling[institution].gateway = gateway;
    }
    std::vector<AuditSource::Reads> orders;
    for (u64 index = first; index < end; ++index) {
      const AccountId account = replay_.state().accounts.numbers.number_of(index);
      const auto found = filling.find(replay_.state().accounts[account].member);
      if (found == filling.end()) continue;
      AuditSource::Reads& order = found->second;
      order.accounts.push_back(account);
      if (order.accounts.size() == limits::operations_per_request) {
        orders.push_back({order.gateway, std::exchange(order.accounts, {})});
      }
    }
    for (auto& [institution, order] : filling) {
      if (!order.accounts.empty()) orders.push_back(std::move(order));
    }
    return orders;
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
  if (!resumes && options.copy != nullptr) KEELHOLD_TRY(auditor.replay_copy(*options.copy));
  auto report = auditor.run();
  if (report && options.progress != nullptr) {
    *options.progress = Bytes();  // it is as large as the accounts
    *options.progress = auditor.save(options.nets);
  }
  return report;
}

}  // namespace keelhold
