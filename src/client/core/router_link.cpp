#include "client/core/router_link.hpp"

#include <ranges>

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

// About 1 GB with their callers' state.
constexpr std::size_t max_waiting_reads = 4'000'000;

bool any_needs_version_3(const std::vector<LedgerRead>& reads) {
  return std::ranges::any_of(reads, [](const LedgerRead& read) { return needs_version_3(read); });
}

// Joins the parts in which doors hand out one page.
class PageParts {
 public:
  PageParts(const PageQuery& query, MemberId member)
      : rest_(query), member_(member), starts_{{query.start, 0}} {}

  const PageQuery& rest() const { return rest_; }
  EntryPage& page() { return page_; }

  // How many of the part's entries have been taken already, since it may answer an earlier form of the query.
  // Nothing if it answers none.
  std::optional<std::size_t> check(const EntryPage& part) const {
    for (const auto& [start, taken] : std::views::reverse(starts_)) {
      if (check_page(part, member_, start)) return page_.entries.size() - taken;
    }
    return std::nullopt;
  }

  void take(const EntryPage& part, std::size_t first, const AttestedHeader& attested) {
    for (const PageEntry& entry : std::span(part.entries).subspan(first)) {
      if (rest_.count == 0) break;
      rest_.count -= static_cast<u16>(std::min<u64>(move_past(entry), rest_.count));
      page_.entries.push_back(entry);
    }
    starts_.emplace_back(rest_.start, page_.entries.size());
    page_.proof = part.proof;
    page_.attested = attested;
  }

 private:
  u64 move_past(const PageEntry& entry) {
    const auto past_ids = [&](BookAfter& place) {
      const BookIds ids = ids_used_by(entry.view.head, *entry.view.first_side()).value_or(BookIds{});
      const TransferId before = std::exchange(place.id, ids.first + ids.count - 1);
      return place.id - before;
    };
    return std::visit(Overloaded{past_ids,
                                 [](FeedAfter& place) {
                                   ++place.sequence;
                                   return u64{1};
                                 },
                                 [](EntriesFrom& place) {
                                   ++place.position;
                                   return u64{1};
                                 }},
                      rest_.start);
  }

  PageQuery rest_;
  MemberId member_;
  std::vector<std::pair<PageStart, std::size_t>> starts_;  // that were asked for, and the entries before each
  EntryPage page_;
};

}  // namespace

RouterLink::RouterLink(GatewayId id, const SigningKey& key, Trust& trust, Runtime& runtime, DoorLinks& links)
    : id_(id),
      key_(key),
      trust_(trust),
      runtime_(runtime),
      tagger_(trust.cluster(), key_),
      router_(trust, runtime, links, key_) {}

void RouterLink::send(u64 admissions, const CommandBody& body, OnResult done, GivesUp gives_up) {
  if (body.calls.empty()) {
    auto tell = [done = std::move(done)](const GatewayResult& result, const VerifiedHeader& attested) {
      done(result, attested->header);
    };
    reads_.push_back({body.reads, std::move(tell), [] { return true; }});
    return;
  }
  router_.submit(
      sign(admissions, body),
      [this, done = std::move(done), sent = ring_window_.on_sent(runtime_.now())](const Answer& answer) {
        ring_window_.on_result(sent, *answer.result.for_gateway(), runtime_.now());
        tracer_.begin_answer(answer, sent.at, router_.answer_asked_at());
        done(*answer.result.for_gateway(), answer.attested->header);
        tracer_.end_answer();
      },
      [this, gives_up = std::move(gives_up)] {
        if (!gives_up()) return false;
        ring_window_.on_dropped();
        return true;
      });
}

bool RouterLink::has_room_to_read() {
  while (!reads_.empty() && !reads_.front().is_wanted()) reads_.pop_front();
  return reads_.size() < max_waiting_reads;
}

void RouterLink::read(std::vector<LedgerRead> reads, OnRead<Readings> done, IsWanted is_wanted) {
  KEELHOLD_ASSERT(!reads.empty() && reads.size() < limits::operations_per_request);
  auto tell = [done = std::move(done)](GatewayResult result, const VerifiedHeader& attested) {
    if (result.disposition == Disposition::too_early) return done(tl::unexpected(ReadError::too_early));
    if (result.reads.empty()) return done(tl::unexpected(ReadError::not_admitted));
    done(Readings{std::move(result.reads), result.position, result.admissions, attested});
  };
  reads_.push_back({std::move(reads), std::move(tell), std::move(is_wanted)});
}

void RouterLink::send_reads() {
  while (!reads_.empty() && (has_room_in_router() || router_.may_pass())) send_read_command();
}

void RouterLink::send_read_command() {
  CommandBody body;
  if (!member_) body.reads.emplace_back(ReadMember{});
  const std::size_t first = body.reads.size();
  std::vector<WaitingRead> sent;
  for (; !reads_.empty(); reads_.pop_front()) {
    WaitingRead& next = reads_.front();
    if (!next.is_wanted()) continue;
    if (body.reads.size() + next.reads.size() > limits::operations_per_request) break;
    // A ledger refuses the whole of a command that needs a later version.
    if (!sent.empty() && any_needs_version_3(next.reads) != any_needs_version_3(sent.front().reads)) break;
    body.reads.insert(body.reads.end(), next.reads.begin(), next.reads.end());
    sent.push_back(std::move(next));
  }
  if (sent.empty()) return;
  auto on_answer = [this, sent = std::move(sent), first, count = body.reads.size()](const Answer& answer) {
    const GatewayResult& result = *answer.result.for_gateway();
    if (result.disposition == Disposition::deferred) {
      reads_.insert(reads_.begin(), sent.begin(), sent.end());
      return;
    }
    std::span<const ReadResult> rest;
    if (result.reads.size() == count) {
      if (const auto* own = std::get_if<MemberReading>(&result.reads.front())) member_ = own->member;
      rest = std::span(result.reads).subspan(first);
    }
    for (const WaitingRead& one : sent) {
      const auto part = rest.first(std::min(rest.size(), one.reads.size()));
      rest = rest.subspan(part.size());
      one.done({result.disposition, result.admissions, result.position, {}, {part.begin(), part.end()}},
               answer.attested);
    }
  };
  if (has_room_in_router()) {
    router_.submit(sign(0, body), std::move(on_answer));
  } else {
    router_.submit_passing(sign(0, body), std::move(on_answer));
  }
}

Request RouterLink::sign(u64 admissions, const CommandBody& body) {
  GatewayCommand command{
      .gateway = id_, .key = key_.public_key(), .nonce = draw_nonce(runtime_), .admissions = admissions};
  // A process that is restored with its memory draws the same numbers again, and an old answer would fit.
  std::ranges::transform(encode(runtime_.now()), command.nonce, command.nonce.begin(), std::bit_xor<>());
  command.set_body(body);
  tagger_.address(router_.members());
  const Digest digest = digest_of(command);
  return GatewayRequest{std::move(command), trust_.cluster().sign(key_, digest), tagger_.tags(digest)};
}

void RouterLink::fetch(const BookAfter& start, u16 count, OnPage done) {
  fetch({.start = start, .count = count, .done = std::move(done), .is_wanted = [] { return true; }});
}

void RouterLink::fetch_while_wanted(const BookAfter& start, u16 count, OnPage done, GivesUp gives_up) {
  fetch({.start = start,
         .count = count,
         .done = std::move(done),
         .is_wanted = [gives_up = std::move(gives_up)] { return !gives_up(); }});
}

void RouterLink::fetch_urgently(const BookAfter& start, u16 count, OnPage done) {
  fetch({.start = start,
         .count = count,
         .done = std::move(done),
         .is_wanted = [] { return true; },
         .is_urgent = true});
}

// One query lasts until the whole page has come. If each part began a new one, a quick door's single entries
// would make every honest page arrive too late.
void RouterLink::fetch(PageRequest request) {
  KEELHOLD_ASSERT(member_.has_value() && request.count > 0 && request.count <= PageQuery::max_entries);
  const auto parts =
      std::make_shared<PageParts>(PageQuery{id_, request.start, request.count, request.waits}, *member_);
  const auto number = std::make_shared<u64>();
  const bool is_urgent = request.is_urgent;
  IsWanted is_wanted = std::move(request.is_wanted);
  auto examine = [this, parts, number, request = std::move(request)](const FromDoor& message) {
    const auto* reply = std::get_if<PageReply>(&message);
    if (reply == nullptr || reply->page.entries.size() > request.count) return Query::Finding::lie;
    const EntryPage& part = reply->page;
    if (part.entries.empty()) {
      if (request.on_empty) request.on_empty();
      return Query::Finding::not_here;
    }
    const auto taken = parts->check(part);
    if (!taken) return Query::Finding::lie;
    // A lease may have ended on the way.
    const VerifiedHeader attested = trust_.verify(part.attested, runtime_.now());
    if (!attested || *taken >= part.entries.size()) return Query::Finding::not_here;
    parts->take(part, *taken, *attested);
    if (parts->rest().count > 0 && !request.waits) {
      router_.amend(*number, ReadPage{.page = parts->rest()});
      return Query::Finding::in_part;
    }
    request.done(parts->page());
    return Query::Finding::answered;
  };
  *number =
      router_.ask({ReadPage{.page = parts->rest()}, std::move(examine), std::move(is_wanted), is_urgent});
}

Time RouterLink::poll() {
  // Here too, so that no payment waits for a new replica's key to be derived.
  tagger_.address(router_.members());
  return router_.poll();
}

}  // namespace keelhold
