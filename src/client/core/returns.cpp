#include "client/core/returns.hpp"

namespace keelhold {
namespace {

// Searches beyond these wait, so that a page of returns leaves room for the gateway's other reads.
constexpr std::size_t max_searches = 32;

bool is_settled_payment(const Entry& entry) {
  const bool is_payment = entry.type() == EntryType::transfer || entry.type() == EntryType::capture;
  return is_payment && entry.verdict == Verdict::ok;
}

bool is_returnable(const Entry& entry, std::optional<MemberId> member) {
  const std::optional<MemberId> payee = entry.first_is_payee ? entry.first_member : entry.second_member;
  return is_settled_payment(entry) && payee == member;
}

// A payment by routing number is to a member, which may have emptied its inbox since.
bool is_from_payee(const Entry& back, const Entry& original) {
  return back.debit == original.credit ||
         (original.route() != nullptr && is_returnable(original, back.first_member));
}

// One member's returns in a page. Each member has searches of its own, so none waits in line behind
// another's.
struct Claims {
  std::map<Position, std::vector<StatementLine>> waiting;  // by original
  std::size_t searches = 0;
  Time accounted_to;  // the reader's wait until then has been charged, or was for true claims
};

struct Check {
  Gateway& gateway;
  Time deadline;
  bool is_one_entry = false;
  OnDoubts done;
  std::map<MemberId, Claims> by_signer;
  std::size_t unfinished = 0;  // of those
  ReturnDoubts doubts;
};

// False if any is in doubt.
bool compare(const std::vector<StatementLine>& returns, const ReadReply<PageEntry>& proved,
             ReturnDoubts& doubts) {
  const auto original = proved ? decode_view(proved->view) : failure("it was not read");
  const bool is_known = original || (!proved && proved.error() == ReadError::not_found);
  const std::size_t before = doubts.size();
  for (const auto& [position, back] : returns) {
    if (!original || !is_true_return(back, *original))
      doubts[position] = is_known ? ReturnDoubt::false_claim : ReturnDoubt::unchecked;
  }
  return doubts.size() == before;
}

// Both parties of a true return are its original's, so either finds that in its own feed.
void search_more(const std::shared_ptr<Check>& check, MemberId signer) {
  Claims& claims = check->by_signer.at(signer);
  ClaimBudgets& budgets = check->gateway.claim_budgets();
  if (!check->is_one_entry && !budgets.allows(signer)) {
    for (const auto& [original, returns] : std::exchange(claims.waiting, {})) {
      for (const StatementLine& line : returns) check->doubts[line.position] = ReturnDoubt::unchecked;
    }
  }
  const std::size_t share = std::max<std::size_t>(max_searches / check->by_signer.size(), 1);
  for (; !claims.waiting.empty() && claims.searches < share; ++claims.searches) {
    auto next = claims.waiting.extract(claims.waiting.begin());
    auto take = [check, signer, &claims, &budgets,
                 returns = std::move(next.mapped())](const ReadReply<PageEntry>& proved) {
      const Time since = std::exchange(claims.accounted_to, budgets.now());
      if (!compare(returns, proved, check->doubts) && !check->is_one_entry) budgets.charge(signer, since);
      --claims.searches;
      search_more(check, signer);
    };
    check->gateway.entry_at(next.key(), check->deadline, std::move(take));
  }
  if (claims.searches == 0 && --check->unfinished == 0) check->done(check->doubts);
}

// `lines` has all the returns of a page of that many entries.
void check_among(Gateway& gateway, std::span<const StatementLine> lines, std::size_t entries, Time deadline,
                 OnDoubts done) {
  const auto check = std::make_shared<Check>(Check{gateway, deadline, entries == 1, std::move(done)});
  for (const StatementLine& line : lines) {
    const auto* back = std::get_if<tail::Return>(&line.entry.tail);
    if (back == nullptr || line.entry.verdict != Verdict::ok) continue;
    check->by_signer[line.entry.first_member.value_or(0)].waiting[back->details.original].push_back(line);
  }
  check->unfinished = check->by_signer.size();
  if (check->unfinished == 0) return check->done({});
  for (auto& [signer, claims] : check->by_signer) {
    claims.accounted_to = gateway.claim_budgets().now();
    search_more(check, signer);
  }
}

}  // namespace

bool is_true_return(const Entry& back, const Entry& original) {
  const ReturnDetails& claim = std::get<tail::Return>(back.tail).details;
  return is_settled_payment(original) && is_from_payee(back, original) && back.credit == original.debit &&
         claim.original_amount == original.amount && claim.original_time == original.time;
}

void complete_return(Gateway& gateway, ReturnPayment payment, Time deadline, OnRead<ReturnPayment> done) {
  const Position original = payment.details.original;
  auto complete = [&gateway, payment = std::move(payment),
                   done = std::move(done)](const ReadReply<PageEntry>& proved) mutable {
    if (!proved) return done(tl::unexpected(proved.error()));
    const auto entry = decode_view(proved->view);
    if (!entry || !is_returnable(*entry, gateway.member())) return done(tl::unexpected(ReadError::not_found));
    payment.debit = entry->credit;
    payment.credit = entry->debit;
    payment.details.original_amount = entry->amount;
    payment.details.original_time = entry->time;
    done(std::move(payment));
  };
  gateway.entry_at(original, deadline, std::move(complete));
}

void check_returns(Gateway& gateway, std::span<const StatementLine> lines, Time deadline, OnDoubts done) {
  check_among(gateway, lines, lines.size(), deadline, std::move(done));
}

void check_returns(Gateway& gateway, std::span<const PageEntry> events, Time deadline, OnDoubts done) {
  std::vector<StatementLine> returns;
  for (const PageEntry& event : events) {
    if (event.view.head.type != static_cast<u8>(EntryType::return_payment)) continue;
    if (auto entry = decode_view(event.view)) returns.push_back({event.position, std::move(*entry)});
  }
  check_among(gateway, returns, events.size(), deadline, std::move(done));
}

}  // namespace keelhold
