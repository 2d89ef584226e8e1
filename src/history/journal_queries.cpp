#include "history/journal_queries.hpp"

#include "base/overloaded.hpp"
#include "protocol/entry_format.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

u64 journal_size_for(const JournalQueries::Question& question) {
  return std::visit(Overloaded{[](const ReadJournal& read) {
                                 return read.journal_size.value_or(std::max(read.start, read.start + 1));
                               },
                               [](const auto& proved) { return proved.journal_size; }},
                    question);
}

u64 number_of(const JournalQueries::Question& question) {
  return std::visit([](const auto& kind) { return kind.query; }, question);
}

// Up to `count` entries, after the first `skipped`.
Bytes copy_entries(ByteView entries, u64 skipped, u64 count) {
  const auto after = [](ByteView rest, u64 passed) {
    for (; passed > 0 && !rest.empty(); --passed) rest = rest.subspan(entry_length(rest).value());
    return rest;
  };
  const ByteView from = after(entries, skipped);
  return {from.data(), after(from, count).data()};
}

}  // namespace

JournalQueries::JournalQueries(const Cluster& cluster, Runtime& runtime, CallerLinks& callers,
                               const JournalTree& tree, HistorySearches& searches)
    : segment_entries_(cluster.segment_entries()),
      runtime_(runtime),
      links_(callers),
      tree_(tree),
      searches_(searches),
      tail_index_(segment_entries_, runtime.random()) {}

bool JournalQueries::is_open(CallerId caller, const Question& question) const {
  const auto known = callers_.find(caller);
  return known != callers_.end() && known->second.numbers.contains(number_of(question));
}

// The second half of the room is kept for callers that ask little. However many callers a payer has, it
// leaves a third as much room as it takes.
bool JournalQueries::admits(CallerId caller, InstitutionId payer) const {
  const auto open = open_by_payer_.find(payer);
  if ((open != open_by_payer_.end() ? open->second : 0) >= 3 * (most_queries - queries_.size())) return false;
  const auto known = callers_.find(caller);
  if (known == callers_.end()) return true;
  return known->second.numbers.size() <
         (queries_.size() < most_queries / 2 ? queries_per_caller : started_in_a_crowd);
}

void JournalQueries::add(CallerId caller, InstitutionId payer, const Question& question) {
  if (is_open(caller, question)) return;
  if (!admits(caller, payer)) return send(caller, question, {}, {});
  const Id id = ++last_id_;
  const u64 journal_size = journal_size_for(question);
  Query& query =
      queries_.emplace(id, Query{caller, payer, question, journal_size, JournalProver(journal_size)})
          .first->second;
  set_deadline(id, query, runtime_.now() + lifetime);
  ++open_by_payer_[payer];
  callers_[caller].numbers.insert(number_of(question));
  callers_[caller].waiting.insert(id);
  start_waiting(caller);
}

void JournalQueries::start_waiting(CallerId caller) {
  Caller& own = callers_.at(caller);
  const bool is_crowded = queries_.size() > crowd;
  const std::size_t most_started = is_crowded ? started_in_a_crowd : started_per_caller;
  for (; own.started < most_started && !own.waiting.empty(); ++own.started) {
    const Id id = own.waiting.extract(own.waiting.begin()).value();
    Query& query = queries_.at(id);
    query.place = ++last_place_;
    if (const auto* walk = std::get_if<WalkAccount>(&query.question)) {
      query.next = walk->start;
      query.wanted = std::min<u32>(walk->count, is_crowded ? entries_in_a_crowd : limits::entries_per_query);
    }
    ready_.push_back(id);
  }
  if (own.started == 0) callers_.erase(caller);
}

void JournalQueries::set_deadline(Id id, Query& query, Time deadline) {
  deadlines_.erase({query.deadline, id});
  query.deadline = deadline;
  deadlines_.emplace(deadline, id);
}

void JournalQueries::reply(Id id) {
  Query query = std::move(queries_.extract(id).mapped());
  deadlines_.erase({query.deadline, id});
  ahead_.erase({query.journal_size, id});
  if (query.search) searches_.cancel(*query.search);
  if (--open_by_payer_.at(query.payer) == 0) open_by_payer_.erase(query.payer);
  Caller& caller = callers_.at(query.caller);
  caller.numbers.erase(number_of(query.question));
  caller.waiting.erase(id);
  if (query.place) --caller.started;
  start_waiting(query.caller);
  send(query.caller, query.question, std::move(query.proved), std::move(query.run));
}

void JournalQueries::send(CallerId caller, const Question& question, std::vector<ProvenEntry> proved,
                          Bytes run) {
  std::visit(
      Overloaded{[&](const ReadJournal& read) {
                   MerklePath path = proved.empty() ? MerklePath() : std::move(proved.front().path);
                   links_.send(caller, JournalRun{read.query, read.start, std::move(run), std::move(path)});
                 },
                 [&](const auto& other) { links_.send(caller, Entries{other.query, std::move(proved)}); }},
      question);
}

void JournalQueries::work(std::size_t most_steps) {
  if (queries_.empty()) return ready_.clear();
  const Time now = runtime_.now();
  while (journal_ && !ahead_.empty() && ahead_.begin()->first <= journal_->size()) {
    const Id id = ahead_.extract(ahead_.begin()).value().second;
    set_deadline(id, queries_.at(id), now + lifetime);
    ready_.push_back(id);
  }
  std::size_t steps = 0;
  for (; steps < most_steps / 2 && !deadlines_.empty() && deadlines_.begin()->first <= now; ++steps) {
    reply(deadlines_.begin()->second);
  }
  for (; steps < most_steps && !ready_.empty(); ++steps) {
    const Id id = ready_.front();
    ready_.pop_front();
    if (!queries_.contains(id)) continue;
    const Next next = step(id, queries_.at(id));
    if (next == Next::step) ready_.push_back(id);
    if (next == Next::reply) reply(id);
  }
}

Time JournalQueries::next_wake() {
  if (!ready_.empty()) return runtime_.now();
  return deadlines_.empty() ? never : deadlines_.begin()->first;
}

JournalQueries::Next JournalQueries::step(Id id, Query& query) {
  if (!journal_ || journal_->size() < query.journal_size) {
    ahead_.emplace(query.journal_size, id);
    set_deadline(id, query, std::min(query.deadline, runtime_.now() + wait_for_execution));
    return Next::wait;
  }
  if (!query.found.empty()) return prove_found(id, query);
  return std::visit([&](const auto& question) { return step(id, query, question); }, query.question);
}

JournalQueries::Next JournalQueries::step(Id id, Query& query, const WalkAccount& walk) {
  if (query.wanted == 0 || query.next >= query.journal_size) return Next::reply;
  if (query.next >= journal_->tail_start()) return find_in_tail(id, query, query.next);
  return search_entries(id, ChainFrom{walk.account, query.next, query.wanted});
}

JournalQueries::Next JournalQueries::step(Id id, Query& query, const FindVerdict& find) {
  if (query.journal_size > journal_->tail_start()) {
    if (!tail_index_.catch_up(*journal_)) return Next::step;
    if (const auto position = tail_index_.find(*journal_, find.gateway, find.id)) {
      if (*position >= query.journal_size) return Next::reply;
      return find_in_tail(id, query, *position);
    }
  }
  return search_entries(id, NumberIn{{Stream::Kind::book, find.gateway}, find.id});
}

JournalQueries::Next JournalQueries::step(Id id, Query& query, const ReadJournal& read) {
  const u64 end = read.journal_size.value_or(journal_->size());
  if (!query.run.empty() || read.count == 0 || read.start >= end) return Next::reply;
  const bool is_in_tail = read.start >= journal_->tail_start();
  if (!is_in_tail && !query.first_of_run) {
    return search(id, Sought{ChainFrom{.start = read.start, .count = 1}},
                  [](Query& same, HistorySearches::Found found) {
                    same.first_of_run = std::move(found.entries.front());
                  });
  }
  if (read.journal_size && query.proved.empty()) {
    if (is_in_tail) return find_in_tail(id, query, read.start);
    query.found.push_back(*query.first_of_run);
    return Next::step;
  }
  const u64 slice_entries = std::min(segment_entries_, limits::entries_per_slice);
  const u64 count = std::min({u64{read.count}, slice_entries - read.start % slice_entries, end - read.start});
  if (is_in_tail) {
    query.run = copy_entries(journal_->tail_entries(), read.start - journal_->tail_start(), count);
    return Next::reply;
  }
  return search(id, HistorySearches::RunFrom{*query.first_of_run},
                [count](Query& same, const HistorySearches::Found& found) {
                  same.run = copy_entries(found.run, 0, count);
                });
}

JournalQueries::Next JournalQueries::find_in_tail(Id id, Query& query, Position position) {
  query.found.push_back({position, encode(journal_->entry(position)),
                         journal_->tail_tree().path(position - journal_->tail_start())});
  return prove_found(id, query);
}

JournalQueries::Next JournalQueries::prove_found(Id id, Query& query) {
  if (query.found.front().position >= query.journal_size) return Next::reply;
  if (!query.prover.find_peaks(*journal_, tree_)) {
    if (query.prover.has_cut()) return Next::reply;
    return search(id, Sought{ChainFrom{.start = query.journal_size, .count = 1}},
                  [](Query& same, HistorySearches::Found found) {
                    same.prover.set_cut(std::move(found.entries.front().path));
                  });
  }
  FoundEntry found = std::move(query.found.front());
  query.found.pop_front();
  // These questions and their replies know only format 1.
  const auto entry = decode<JournalEntry>(found.entry);
  if (!entry) return Next::reply;
  return take(query, {found.position, *entry, query.prover.prove(found.position, std::move(found.path))});
}

JournalQueries::Next JournalQueries::take(Query& query, ProvenEntry proven) {
  const auto* walk = std::get_if<WalkAccount>(&query.question);
  if (walk) {
    // Otherwise a walk could show a gateway other institutions' business.
    if (!proven.entry.moves_money_in(walk->account)) return Next::reply;
    query.next = proven.entry.previous_of(walk->account);
    --query.wanted;
  }
  query.proved.push_back(std::move(proven));
  return std::holds_alternative<FindVerdict>(query.question) ? Next::reply : Next::step;
}

JournalQueries::Next JournalQueries::search_entries(Id id, const Sought& sought) {
  return search(id, sought, [](Query& query, HistorySearches::Found found) {
    query.found.assign(std::move_iterator(found.entries.begin()), std::move_iterator(found.entries.end()));
  });
}

JournalQueries::Next JournalQueries::search(Id id, const HistorySearches::Target& target,
                                            std::function<void(Query&, HistorySearches::Found)> use) {
  Query& asking = queries_.at(id);
  // One that has something to show loses nothing by waiting. Long walks would otherwise hold every place.
  if (!asking.proved.empty() && std::holds_alternative<WalkAccount>(asking.question))
    asking.place = ++last_place_;
  asking.search = searches_.start(target, asking.payer, *asking.place,
                                  [this, id, use = std::move(use)](HistorySearches::Found found) {
                                    Query& query = queries_.at(id);
                                    query.search.reset();
                                    if (found.entries.empty() && found.run.empty()) return reply(id);
                                    use(query, std::move(found));
                                    ready_.push_back(id);
                                  });
  return Next::wait;
}

}  // namespace keelhold
