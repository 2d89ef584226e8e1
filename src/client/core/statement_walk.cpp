#include "client/core/statement_walk.hpp"

#include "protocol/open_sides.hpp"

namespace keelhold {
namespace {

// Nothing for what the operators did to the balance.
std::optional<Entry> payment_in(const ShownEntry& shown) {
  if (const auto* old = std::get_if<JournalEntry>(&shown)) {
    if (!is_gateways_payment(old->kind)) return std::nullopt;
    return Entry{.verdict = verdict_of(old->outcome),
                 .time = old->time,
                 .debit = old->debit,
                 .credit = old->credit,
                 .amount = old->amount,
                 .reference = old->reference,
                 .first = {.book = old->gateway, .signer = old->gateway, .id = old->id, .count = 1}};
  }
  auto entry = decode_view(std::get<EntryView>(shown));
  if (!entry || entry->type() == EntryType::funding || entry->type() == EntryType::defunding) {
    return std::nullopt;
  }
  return std::move(*entry);
}

bool has_wrong_sides(const ShownEntry& shown, std::optional<MemberId> member) {
  const auto* view = std::get_if<EntryView>(&shown);
  return view != nullptr && member && !is_open_to(*view, *member);
}

struct Walk {
  RouterLink& link;
  StatementRequest request;
  VerifiedHeader attested;
  AccountReply reply;  // so far: its `older` is the next entry to take
  std::function<void(AccountReply)> done;
  IsWanted is_wanted;
  std::size_t entries_taken = 0;
  u64 query = 0;

  bool is_finished() const { return !reply.has_older() || reply.lines.size() >= request.lines; }

  WalkAccount rest() const {
    return {
        .gateway = link.id(),
        .account = request.account,
        .start = reply.older,
        .count = static_cast<u32>(std::min(request.lines - reply.lines.size(), limits::entries_per_query)),
        .journal_size = attested->header.journal_size};
  }

  // The page may have been asked for when the next entry was `asked_from`: what has been taken since is
  // passed over. False, and nothing is taken, unless all the rest carries on from the next.
  bool take(std::span<const ProvenEntry> page, Position asked_from) {
    if (page.size() > limits::entries_per_query) return false;
    while (!page.empty() && page.front().position > reply.older && page.front().position <= asked_from) {
      page = page.subspan(1);
    }
    std::vector<Position> chain{reply.older};
    for (const ProvenEntry& proven : page) {
      if (proven.position != chain.back() || !is_included(proven, attested->header)) return false;
      const auto previous = previous_on_statement(proven.entry, request.account);
      if (!previous || has_wrong_sides(proven.entry, link.member())) return false;
      chain.push_back(*previous);
    }
    for (std::size_t index = 0; index < page.size() && !is_finished(); ++index, ++entries_taken) {
      if (auto payment = payment_in(page[index].entry))
        reply.lines.push_back({link.positions().number_of(chain[index]), std::move(*payment)});
      reply.older = chain[index + 1];
    }
    return true;
  }
};

// One query lasts until a whole page has come, in however many parts. If each part began a new one, a quick
// door's single entries would make every honest page arrive too late.
void fetch_page(const std::shared_ptr<Walk>& walk) {
  if (walk->is_finished()) return walk->done(std::move(walk->reply));
  const WalkAccount question = walk->rest();
  auto examine = [walk, start = question.start,
                  whole = walk->entries_taken + question.count](const FromDoor& reply) {
    const auto* page = std::get_if<Entries>(&reply);
    const std::size_t taken = walk->entries_taken;
    if (page == nullptr || !walk->take(page->entries, start)) return Query::Finding::lie;
    if (walk->entries_taken == taken) return Query::Finding::not_here;
    if (walk->entries_taken < whole && !walk->is_finished()) {
      walk->link.router().amend(walk->query, walk->rest());
      return Query::Finding::in_part;
    }
    fetch_page(walk);
    return Query::Finding::answered;
  };
  walk->query = walk->link.router().ask({question, std::move(examine), walk->is_wanted});
}

}  // namespace

void walk_statement(RouterLink& link, const StatementRequest& request, const Readings& balance,
                    std::function<void(AccountReply)> done, IsWanted is_wanted) {
  AccountReply reply{.verdict = Verdict::invalid, .position = balance.position};
  if (const auto* read = std::get_if<BalanceReading>(&balance.reads.front())) {
    reply = {Verdict::ok, balance.position, read->balance, read->reserved, read->state};
    reply.older = request.from != no_position ? request.from : read->newest_entry;
  } else if (const auto* declined = std::get_if<DeclinedRead>(&balance.reads.front())) {
    reply.verdict = declined->verdict;
  }
  fetch_page(std::make_shared<Walk>(
      Walk{link, request, balance.attested, std::move(reply), std::move(done), std::move(is_wanted)}));
}

}  // namespace keelhold
