#include "replica/forwarded_queries.hpp"

#include "base/overloaded.hpp"
#include "protocol/caller_gone.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 caller_bits = 40;
constexpr u64 caller_mask = (u64{1} << caller_bits) - 1;
constexpr InstitutionId operators = ~InstitutionId{0};
// Between those lie the other seats' doors.
constexpr InstitutionId first_warden = operators - 1 - limits::seats;

// The quota is a second for each second: 10,000 small queries, or 400 MB of replies.
constexpr std::size_t microseconds_per_query = 100;
constexpr std::size_t bytes_per_microsecond = 400;
constexpr std::size_t proven_entry_bytes = kib;
// In a page or a slice, with some texts.
constexpr std::size_t entry_bytes = 400;
// A follower pays for a whole page whenever its signature changes, which is about once in a page of events.
// In between, its queries need no check, and cost this.
constexpr std::size_t microseconds_per_repeat = 25;
constexpr std::size_t max_fingerprints = 65'536;

// Waiting from one door, in microseconds of the quota. An institution's other connections cannot keep out one
// that asks little.
constexpr std::size_t backlog_max = 2'000'000;
constexpr std::size_t institution_backlog_max = 100'000;
constexpr std::size_t caller_backlog_max = 20'000;
// The same for a door of another seat, and for one institution's part of that.
constexpr std::size_t other_backlog_max = 100'000;
constexpr std::size_t other_institution_backlog_max = 20'000;
// Their flow among the seat's own doors, whose links are numbered from 1.
constexpr u32 other_seats = 0;

constexpr std::size_t queries_per_job = 8;
constexpr std::size_t checking_max = 4 * queries_per_job;
constexpr std::size_t signed_max = 1024;

std::size_t cost_of(const HistoryQuery& query) {
  const Overloaded reply_bytes{
      [](const WalkAccount& walk) {
        return std::min<std::size_t>(walk.count, limits::entries_per_query) * proven_entry_bytes;
      },
      [](const FindVerdict& /*find*/) { return proven_entry_bytes; },
      [](const ReadJournal& read) {
        return std::min<std::size_t>(read.count, limits::entries_per_slice) * entry_bytes;
      },
      [](const ReadPage& read) { return std::min(read.page.count, PageQuery::max_entries) * entry_bytes; },
  };
  return microseconds_per_query + std::visit(reply_bytes, query) / bytes_per_microsecond;
}

bool is_followers(const HistoryQuery& query) {
  const auto* read = std::get_if<ReadPage>(&query);
  return read != nullptr && read->page.waits;
}

// In an overload most queries are ones that were refused before, and a check costs more than a refusal.
Digest fingerprint_of(const ForwardedQuery& query) {
  const Signature signature = std::visit([](const auto& kind) { return kind.signature; }, query.query);
  return sha256({query.asker, signature, query_digest(query.query)});
}

// A page needs no such check: it has only entries that name the member.
bool is_about_own(const HistoryQuery& query, MemberId member, const Ledger& ledger) {
  if (const auto* walk = std::get_if<WalkAccount>(&query)) return member == ledger.owner(walk->account);
  if (const auto* find = std::get_if<FindVerdict>(&query)) return member == ledger.book_owner(find->book);
  return true;
}

}  // namespace

// Nothing unless the key that is said to ask may ask this.
std::optional<InstitutionId> ForwardedQueries::institution_of(const Item& item, const Executor& state) const {
  const auto gateway = gateway_of(item.query);
  if (!gateway && is_operator(cluster_, state.delegation(), item.asker)) return operators;
  if (!gateway) {
    // A warden needs one entry's path before each wipe.
    for (Seat seat = 0; seat < cluster_.seats() && std::get<ReadJournal>(item.query).count == 1; ++seat) {
      if (item.asker == verifier_.warden(seat).key) return first_warden - seat;
    }
    return std::nullopt;
  }
  const auto admitted = state.gateway(*gateway);
  if (!admitted || admitted->key != item.asker) return std::nullopt;
  return admitted->institution;
}

void ForwardedQueries::on_query(PeerId door, std::optional<Seat> other_seat, const ForwardedQuery& query,
                                const Executor* state) {
  if (query.caller > caller_mask) return;
  auto link = std::ranges::find(doors_, door, [](const auto& entry) { return entry.second; });
  if (link == doors_.end()) link = doors_.emplace(++last_link_, door).first;
  const CallerId caller = link->first << caller_bits | query.caller;
  if (is_caller_gone(query)) return on_callers_gone(caller, caller);
  Item item{caller,
            query.asker,
            query.query,
            cost_of(query.query),
            other_seat,
            fingerprint_of(query)};
  if (is_followers(item.query) && is_verified(item)) item.cost = microseconds_per_repeat;
  const auto institution = state != nullptr ? institution_of(item, *state) : std::nullopt;
  if (institution && other_seat) return queue_from_other_seat(std::move(item), *institution);
  if (!institution || !has_room(*institution, item)) return send(item.caller, empty_reply_to(item.query));
  const auto flow = static_cast<u32>(item.caller);
  waiting_.push(std::move(item), static_cast<u32>(link->first), *institution, flow);
}

bool ForwardedQueries::has_room(InstitutionId institution, const Item& item) const {
  const auto* institutions = waiting_.find(static_cast<u32>(item.caller >> caller_bits));
  if (institutions == nullptr) return true;
  if (institutions->cost() >= backlog_max) return false;
  const auto* callers = institutions->find(institution);
  if (callers == nullptr) return true;
  const std::size_t own = callers->cost_of(static_cast<u32>(item.caller));
  if (own == 0) return callers->cost() < 4 * institution_backlog_max;
  return own < caller_backlog_max && callers->cost() < institution_backlog_max;
}

// By link, and then by institution.
void ForwardedQueries::queue_from_other_seat(Item item, InstitutionId institution) {
  const auto link = static_cast<u32>(item.caller >> caller_bits);
  const auto* links = waiting_.find(other_seats);
  const auto* own = links != nullptr ? links->find(link) : nullptr;
  if (own != nullptr &&
      (own->cost() >= other_backlog_max || own->cost_of(institution) >= other_institution_backlog_max))
    return send(item.caller, empty_reply_to(item.query));
  waiting_.push(std::move(item), other_seats, link, institution);
}

void ForwardedQueries::on_link_down(PeerId door) {
  const auto link = std::ranges::find(doors_, door, [](const auto& entry) { return entry.second; });
  if (link == doors_.end()) return;
  const CallerId first = link->first << caller_bits;
  doors_.erase(link);
  on_callers_gone(first, first | caller_mask);
}

Time ForwardedQueries::poll() {
  if (waiting_.empty()) return never;
  const Time now = runtime_.now();
  const auto can_start = [&] {
    return !waiting_.empty() && checking_ < checking_max && signed_.size() < signed_max;
  };
  const std::size_t signed_before = signed_.size();
  while (can_start() && quota_.allows(now)) {
    std::vector<Item> items;
    for (std::size_t taken = 0; taken < queries_per_job && !waiting_.empty(); ++taken) {
      Item item = waiting_.pop();
      // Or a door would gain a share with each reconnection.
      if (!doors_.contains(item.caller >> caller_bits)) continue;
      quota_.spend(now, Duration(item.cost));
      (is_verified(item) ? signed_ : items).push_back(std::move(item));
    }
    if (!items.empty()) check_signatures(std::move(items));
  }
  if (signed_.size() > signed_before) return now;
  return can_start() ? quota_.free_at() : never;
}

void ForwardedQueries::check_signatures(std::vector<Item> items) {
  using Checked = std::vector<std::pair<Item, bool>>;
  checking_ += items.size();
  runtime_.run(
      Queue::compute,
      [&cluster = cluster_, items = std::move(items)] {
        Checked checked;
        for (const Item& item : items)
          checked.emplace_back(item, is_signed_by(cluster, item.asker, item.query));
        return checked;
      },
      [this](const Checked& checked) {
        checking_ -= checked.size();
        for (const auto& [item, is_signed] : checked) {
          if (is_signed) {
            if (verified_.size() == max_fingerprints) verified_.clear();
            verified_.insert(item.fingerprint);
            signed_.push_back(item);
          } else {
            send(item.caller, empty_reply_to(item.query));
          }
        }
      });
}

std::vector<ForwardedQueries::Admitted> ForwardedQueries::take_admitted(const Executor& state) {
  std::vector<Admitted> admitted;
  for (const Item& item : std::exchange(signed_, {})) {
    const auto institution = institution_of(item, state);
    if (institution && is_about_own(item.query, *institution, state.machine().ledger())) {
      admitted.emplace_back(item.caller, item.query,
                            item.other_seat ? operators - 1 - *item.other_seat : *institution);
    } else {
      send(item.caller, empty_reply_to(item.query));
    }
  }
  return admitted;
}

void ForwardedQueries::send(CallerId caller, FromDoor reply) {
  if (caller == self) return on_own_answer(std::get<JournalRun>(reply));
  const auto door = doors_.find(caller >> caller_bits);
  if (door == doors_.end()) return;
  QueryReply message{caller & caller_mask};
  if (auto* run = std::get_if<JournalRun>(&reply)) {
    message.reply = std::move(*run);
  } else if (auto* page = std::get_if<PageReply>(&reply)) {
    message.reply = std::move(*page);
  } else {
    message.reply = std::get<Entries>(std::move(reply));
  }
  links_.send_to(door->second, std::move(message));
}

}  // namespace keelhold
