// The ledger has no list of a member's accounts. They are those of the founding, any that were opened before
// an upgrade, and those that its feed has opened, and their numbers rise in that order.

#include "index/account_list.hpp"

#include <numeric>

#include "gateway/entry_json.hpp"

namespace keelhold {
namespace {

constexpr std::size_t probes_per_read = 1000;
constexpr std::size_t max_probing_reads = 50;

class Numbers {
 public:
  Numbers(const Inquiry& inquiry, const AccountsQuestion& question)
      : inquiry_(inquiry),
        limit_(question.limit),
        next_(question.after ? std::min(*question.after, max_leap_target) + 1 : 0) {}

  OrProblem<> find() {
    add_founding();
    if (inquiry_.feed_began) KEELHOLD_TRY_READ(add_upgraded());
    if (!stopped_after) KEELHOLD_TRY_READ(add_opened());
    return {};
  }

  std::vector<AccountId> accounts;
  std::optional<AccountId> stopped_after;  // if there may be more

 private:
  // False once the page is full.
  bool add(AccountId account) {
    if (accounts.size() == limit_) stopped_after = accounts.back();
    if (!stopped_after) accounts.push_back(account);
    return !stopped_after;
  }

  void add_founding() {
    const Opening& opening = inquiry_.cluster.genesis().opening;
    if (inquiry_.member.member >= opening.institutions) return;
    AccountId account = next_ - next_ % opening.institutions + inquiry_.member.member;
    if (account < next_) account += opening.institutions;
    while (account < opening.accounts && add(account)) account += opening.institutions;
  }

  // No feed has these, so each number is tried, up to the member's first opening or the ledger's last
  // account.
  OrProblem<> add_upgraded() {
    const auto first = opening_after(0);
    KEELHOLD_TRY_READ(first);
    const AccountId end = *first ? (*first)->credit.value_or(0) : max_leap_target;
    AccountId number = std::max(next_, inquiry_.cluster.genesis().opening.accounts);
    for (std::size_t round = 0; round < max_probing_reads && number < end && !stopped_after; ++round) {
      std::vector<LedgerRead> reads;
      for (AccountId one = number; one < std::min(end, number + probes_per_read); ++one)
        reads.emplace_back(ReadBalance{one});
      const auto readings = inquiry_.reader.read(reads, inquiry_.deadline());
      KEELHOLD_TRY_READ(readings);
      for (const ReadResult& read : readings->reads) {
        const auto* declined = std::get_if<DeclinedRead>(&read);
        if (declined != nullptr ? declined->verdict == Verdict::invalid : !add(number)) return {};
        ++number;
      }
    }
    if (number < end && !stopped_after) stopped_after = number - 1;
    return {};
  }

  Expected<> add_opened() {
    EventRange unknown{0, inquiry_.now.sequence};
    // A member may have opened its accounts one by one, so those that are wanted are found by halving.
    while (next_ > 0 && !unknown.is_empty()) {
      const SequenceNumber middle = std::midpoint(unknown.after, unknown.last);
      const auto opening = opening_after(middle);
      KEELHOLD_TRY(opening);
      const bool is_earlier = *opening && (*opening)->credit.value_or(0) + (*opening)->amount <= next_;
      unknown = is_earlier ? EventRange{middle + 1, unknown.last} : EventRange{unknown.after, middle};
    }
    return scan_openings(unknown.after, [&](const IndexedEvent& opening) {
      const AccountId first = opening.credit.value_or(0);
      AccountId account = std::max(first, next_);
      while (account < first + opening.amount && add(account)) ++account;
      return !stopped_after;
    });
  }

  Expected<std::optional<IndexedEvent>> opening_after(SequenceNumber after) const {
    std::optional<IndexedEvent> first;
    KEELHOLD_TRY(scan_openings(after, [&](const IndexedEvent& opening) {
      first = opening;
      return false;
    }));
    return first;
  }

  Expected<> scan_openings(SequenceNumber after,
                           const std::function<bool(const IndexedEvent&)>& visit) const {
    const std::array terms{IndexTerm{IndexField::topic, {topic_openings}}};
    KEELHOLD_TRY(inquiry_.index.scan(
        {after, inquiry_.now.sequence}, terms, EventIndex::Order::oldest_first,
        [&](SequenceNumber /*sequence*/, const IndexedEvent& one) { return visit(one); }));
    return {};
  }

  const Inquiry& inquiry_;
  std::size_t limit_;
  AccountId next_;  // the lowest that is wanted
};

OrProblem<JsonObject> answer(const Inquiry& inquiry, const AccountsQuestion& question) {
  Numbers numbers(inquiry, question);
  KEELHOLD_TRY_READ(numbers.find());
  std::vector<LedgerRead> reads;
  reads.reserve(numbers.accounts.size());
  for (const AccountId account : numbers.accounts) reads.emplace_back(ReadBalance{account});
  const auto readings = reads.empty() ? Readings() : inquiry.reader.read(reads, inquiry.deadline());
  KEELHOLD_TRY_READ(readings);

  constexpr std::size_t fields = 6;
  JsonObject body = new_json_object();
  JsonArray& accounts = body["accounts"].emplace_array();
  for (std::size_t place = 0; place < reads.size(); ++place) {
    const auto* read = std::get_if<BalanceReading>(&readings->reads.at(place));
    if (read == nullptr)
      return tl::unexpected(damaged_index("the index has an account that is not the member's"));
    JsonObject& json = append_object(accounts, fields);
    add_number(json, "account", numbers.accounts[place]);
    add_number(json, "balance", read->balance);
    add_number(json, "position", readings->position);
    add_availability(json, read->balance, read->reserved, read->state);
  }
  if (numbers.stopped_after) add_number(body, "next_after", *numbers.stopped_after);
  return body;
}

}  // namespace

OrProblem<JsonObject> list_accounts(BackOffice& office, const AccountsQuestion& question,
                                    const Patience& patience) {
  return office.ask(std::nullopt, patience,
                    [&](const Inquiry& inquiry) { return answer(inquiry, question); });
}

}  // namespace keelhold
