#include "audit/audit.hpp"

#include <deque>
#include <map>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::size_t entry_bytes = JournalEntry::encoded_bytes;
// How many live balances may be waiting for the replay to reach their positions.
constexpr u64 accounts_per_round = 256 * 1024;
constexpr std::size_t lookahead = 8;

class Auditor {
 public:
  Auditor(const Cluster& cluster, AuditSource& source, const EntryObserver& observer)
      : cluster_(cluster),
        source_(source),
        observer_(observer),
        slice_entries_(slice_entries(cluster)),
        replay_(cluster.genesis().opening) {}

  // A last slice that is not whole stays open, and is compared with what is fetched.
  Expected<> replay_copy(std::istream& copy) {
    has_copy_ = true;
    HashedSlice slice{Bytes(slice_entries_ * entry_bytes)};
    while (copy.read(reinterpret_cast<char*>(slice.entries.data()), std::ssize(slice.entries)).gcount() > 0) {
      slice.entries.resize(static_cast<std::size_t>(copy.gcount()));
      if (copy.bad()) break;
      if (slice.entries.size() % entry_bytes != 0) return failure("the copy ends in the middle of an entry");
      slice.root = root_of_run(slice.entries);
      if (const auto replayed = replay(slice); !replayed)
        return failure("in the copy, {}", replayed.error().message);
    }
    if (copy.bad()) return failure("cannot read the copy");
    return {};
  }

  // The replay stands still while a round of balances is read, so no read is ever behind it.
  Expected<AuditReport> run() {
    KEELHOLD_TRY(catch_up());
    for (AccountId first = 0; first < replay_.accounts().size();) {
      const AccountId end = std::min<u64>(first + accounts_per_round, replay_.accounts().size());
      KEELHOLD_TRY(read_live(first, end));
      KEELHOLD_TRY(catch_up());
      first = end;
    }
    if (replay_.position() < cluster_.first_entries())
      return failure("the journal lacks some of the {} entries that the genesis file gives it",
                     cluster_.first_entries());
    const auto money = replay_.count_money();
    KEELHOLD_TRY(money);
    return AuditReport{header_, replay_.totals(), *money, replay_.accounts().size(), compared_};
  }

 private:
  struct LiveRead {
    AccountId account = 0;
    OperationResult result;
  };

  Expected<> catch_up() {
    const auto header = source_.newest_header();
    KEELHOLD_TRY(header);
    header_ = *header;
    if (header_.journal_size > replay_.position()) {
      KEELHOLD_TRY(source_.read_journal(slice_roots_.size() * slice_entries_, header_,
                                        [this](const HashedSlice& slice) { return replay(slice); }));
    }
    KEELHOLD_TRY(compare_due_reads());
    if (replay_.position() != header_.journal_size || root() != header_.journal_root) {
      return failure("the journal's {} entries do not hash to the root attested at height {}",
                     replay_.position(), header_.height);
    }
    if (!reads_.empty()) return failure("the cluster read an account past the end of its journal");
    return {};
  }

  Digest root() const {
    if (open_slice_.empty()) return slice_roots_.root();
    return slice_roots_.root(slice_roots_.size(), root_of_run(open_slice_));
  }

  Expected<> replay(const HashedSlice& slice) {
    if (std::ranges::mismatch(open_slice_, slice.entries).in1 != open_slice_.end()) {
      return failure("the journal has been rewritten before position {}{}", replay_.position(),
                     has_copy_ ? ", or the copy is wrong" : "");
    }
    KEELHOLD_TRY(check_recovered_root(slice));
    KEELHOLD_TRY(replay_entries(ByteView(slice.entries).subspan(open_slice_.size())));
    if (slice.entries.size() == slice_entries_ * entry_bytes) {
      slice_roots_.append(slice.root);
      open_slice_.clear();
    } else {
      open_slice_ = slice.entries;
    }
    return {};
  }

  // A recovered journal must begin with the entries whose root the operators signed.
  Expected<> check_recovered_root(const HashedSlice& slice) const {
    const auto& descent = cluster_.genesis().descent;
    const Position start = slice_roots_.size() * slice_entries_;
    if (!descent || descent->journal_size <= start ||
        descent->journal_size - start > slice.entries.size() / entry_bytes)
      return {};
    const ByteView last = ByteView(slice.entries).first((descent->journal_size - start) * entry_bytes);
    if (slice_roots_.root(slice_roots_.size(), root_of_run(last)) == descent->journal_root) return {};
    return failure("the first {} entries are not those that the genesis file says were recovered",
                   descent->journal_size);
  }

  Expected<> replay_entries(ByteView encodings) {
    codec::Reader reader(encodings);
    decoded_.resize(encodings.size() / entry_bytes);
    for (std::size_t index = 0; index < decoded_.size(); ++index) {
      if (!reader.read(decoded_[index])) {
        return failure("the journal entry at position {} is malformed", replay_.position() + index);
      }
    }
    for (std::size_t index = 0; index < decoded_.size(); ++index) {
      if (index + lookahead < decoded_.size()) replay_.prefetch(decoded_[index + lookahead]);
      KEELHOLD_TRY(compare_due_reads());
      KEELHOLD_TRY(replay_.apply(decoded_[index]));
      if (observer_) observer_(replay_.position() - 1, decoded_[index]);
    }
    return {};
  }

  Expected<> compare_due_reads() {
    for (; !reads_.empty() && reads_.front().result.position <= replay_.position(); reads_.pop_front()) {
      KEELHOLD_TRY(replay_.check_read(reads_.front().account, reads_.front().result));
      ++compared_;
    }
    return {};
  }

  Expected<> read_live(AccountId first, AccountId end) {
    std::vector<AuditSource::Reads> orders = plan_reads(first, end);
    auto results = source_.read_accounts(orders);
    while (!results) {
      // Since the replay's header, the operators may have revoked one of those gateways, or changed its key.
      const u64 known_orders = replay_.totals().operator_orders;
      KEELHOLD_TRY(catch_up());
      if (replay_.totals().operator_orders == known_orders) return tl::unexpected(results.error());
      orders = plan_reads(first, end);
      results = source_.read_accounts(orders);
    }
    for (const AuditSource::Reads& order : orders) {
      for (const AccountId account : order.accounts) reads_.push_back({account, results->at(reads_.size())});
    }
    std::ranges::sort(reads_, {}, [](const LiveRead& read) { return read.result.position; });
    return {};
  }

  std::vector<AuditSource::Reads> plan_reads(AccountId first, AccountId end) {
    std::map<InstitutionId, AuditSource::Reads> filling;
    for (auto gateway = static_cast<GatewayId>(replay_.gateways().size()); gateway-- > 0;) {
      const InstitutionId institution = replay_.gateways()[gateway].institution;
      if (!filling.contains(institution) && can_read_as(gateway)) filling[institution].gateway = gateway;
    }
    std::vector<AuditSource::Reads> orders;
    for (AccountId account = first; account < end; ++account) {
      const auto found = filling.find(replay_.accounts()[account].institution);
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
    const Replay::Gateway& gateway = replay_.gateways()[number];
    const auto key = gateway.admitted ? source_.key_of(number) : std::nullopt;
    return key && (!gateway.key || gateway.key == key);
  }

  const Cluster& cluster_;
  AuditSource& source_;
  const EntryObserver& observer_;
  u64 slice_entries_;
  Replay replay_;
  BlockHeader header_;      // the replay goes this far, and no further
  MerkleTree slice_roots_;  // of the whole slices replayed
  Bytes open_slice_;        // what has been replayed after them
  std::vector<JournalEntry> decoded_;
  std::deque<LiveRead> reads_;  // by position
  u64 compared_ = 0;
  bool has_copy_ = false;
};

}  // namespace

Expected<AuditReport> audit(const Cluster& cluster, AuditSource& source, const EntryObserver& observer,
                            std::istream* copy) {
  Auditor auditor(cluster, source, observer);
  if (copy != nullptr) KEELHOLD_TRY(auditor.replay_copy(*copy));
  return auditor.run();
}

}  // namespace keelhold
