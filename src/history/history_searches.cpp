#include "history/history_searches.hpp"

#include "history/entries.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

u64 chunks_per_run(TreeShape shape) {
  return std::min(shape.segment_entries(), limits::entries_per_slice) >> shape.fan_bits();
}

// Each says whether the entry is the next that is sought, and moves past it.

bool advance(ChainFrom& chain, const FoundEntry& found) {
  return std::exchange(chain.start, previous_of(found.entry, chain.account)) == found.position;
}

bool advance(NumberIn& wanted, const FoundEntry& found) {
  return takes_number(found.entry, wanted.stream,
                      std::exchange(wanted.number, number_after(found.entry, wanted.stream)));
}

bool advance(EntriesAt& run, const FoundEntry& found) {
  return run.start++ == found.position;
}

u32 count_of(const Sought& sought) {
  return std::visit([](const auto& kind) { return kind.count; }, sought);
}

// Whether the entries are what was sought, and have the form of entries with paths.
bool answers(TreeShape shape, Sought sought, const std::vector<FoundEntry>& entries) {
  const u32 count = count_of(sought);
  if (entries.size() > std::min<u64>(count, limits::entries_per_query)) return false;
  return std::ranges::all_of(entries, [&](const FoundEntry& found) {
    if (entry_length(found.entry) != found.entry.size()) return false;
    if (found.path.size() < shape.segment_bits() || found.path.size() >= 63) return false;
    return std::visit([&](auto& kind) { return advance(kind, found); }, sought);
  });
}

// The nodes that the entry's path leads through, by height.
std::vector<Digest> climb(const FoundEntry& found) {
  std::vector<Digest> nodes{entry_leaf(found.entry)};
  for (const Digest& sibling : found.path) {
    const bool is_right = ((found.position >> (nodes.size() - 1)) & 1U) != 0;
    nodes.push_back(is_right ? merkle_parent(sibling, nodes.back()) : merkle_parent(nodes.back(), sibling));
  }
  return nodes;
}

// `chunks` begin with that of `first`, whose path is true. Those after it make up its siblings to the right,
// so this returns the entries from `first` on, up to the last whole sibling. Nothing if one is false.
std::optional<Bytes> proved_run(TreeShape shape, const FoundEntry& first, std::span<const Bytes> chunks) {
  const u64 to_end = chunks_per_run(shape) - (first.position >> shape.fan_bits()) % chunks_per_run(shape);
  // Another source may have the whole slice. A caller would take less for a lie.
  if (std::ranges::any_of(chunks, &Bytes::empty) || chunks.size() < to_end) return Bytes();
  std::size_t proved = 0;
  const auto take = [&](std::size_t count, const Digest& expected) {
    std::vector<Digest> roots;
    for (const Bytes& chunk : chunks.subspan(proved, count))
      roots.push_back(root_of_chunk(shape, chunk).value_or(Digest{}));
    proved += count;
    return root_over(std::move(roots)) == expected;
  };
  if (!take(1, climb(first)[shape.fan_bits()])) return std::nullopt;
  for (unsigned height = shape.fan_bits(); height < shape.segment_bits(); ++height) {
    const std::size_t count = std::size_t{1} << (height - shape.fan_bits());
    if (((first.position >> height) & 1U) != 0) continue;
    if (proved + count > chunks.size()) break;
    if (!take(count, first.path[height])) return std::nullopt;
  }
  const ByteView start = split_entries(chunks[0], shape.fan_out()).value()[first.position % shape.fan_out()];
  Bytes run(start.data(), chunks[0].data() + chunks[0].size());
  for (const Bytes& chunk : chunks.subspan(1, proved - 1)) run.insert(run.end(), chunk.begin(), chunk.end());
  return run;
}

// How many entries are wanted changes from one attempt to the next, so it is left out.
LateReplies::Key key_of(const HistorySearches::Target& target, InstitutionId payer) {
  LateReplies::Key key = encode(payer);
  if (const auto* run = std::get_if<HistorySearches::RunFrom>(&target)) {
    append_encoded(key, run->first.position);
    return key;
  }
  Sought sought = std::get<Sought>(target);
  std::visit([](auto& kind) { kind.count = 0; }, sought);
  append_encoded(key, sought);
  return key;
}

LookedUp as_reply_to(u64 search, const HistorySearches::Target& target, LookedUp reply) {
  reply.query = search;
  if (const auto* sought = std::get_if<Sought>(&target))
    reply.entries.resize(std::min<std::size_t>(reply.entries.size(), count_of(*sought)));
  return reply;
}

Chunks as_reply_to(u64 search, const HistorySearches::Target& /*target*/, Chunks reply) {
  reply.query = search;
  return reply;
}

}  // namespace

HistorySearches::WaitingSearches::Ticket HistorySearches::WaitingSearches::oldest() const {
  if (for_books_.empty()) return *others_.begin();
  return others_.empty() ? *for_books_.begin() : std::min(*for_books_.begin(), *others_.begin());
}

HistorySearches::Id HistorySearches::WaitingSearches::take_next() {
  last_was_for_book_ = others_.empty() || (!for_books_.empty() && !last_was_for_book_);
  std::set<Ticket>& line = last_was_for_book_ ? for_books_ : others_;
  return line.extract(line.begin()).value().second;
}

HistorySearches::HistorySearches(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                                 const Neighbours& neighbours, const JournalTree& tree, LocalHistory& local)
    : cluster_(cluster),
      runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      tree_(tree),
      local_(local),
      reputations_(cluster, own_seat, untried_source),
      late_(cluster) {}

HistorySearches::Id HistorySearches::start(const Target& target, InstitutionId payer, u64 place,
                                           bool is_for_book, std::function<void(Found)> done) {
  Search begun{target, payer, place, std::move(done), key_of(target, payer), SourceRound(neighbours_)};
  Search& search = searches_.emplace(++last_id_, std::move(begun)).first->second;
  payers_[payer].waiting.add({place, last_id_}, is_for_book);
  wake_at(last_id_, search, runtime_.now() + longest_wait_to_start);
  return last_id_;
}

void HistorySearches::cancel(Id id) {
  const auto search = searches_.find(id);
  if (search == searches_.end()) return;
  wakes_.erase({search->second.wake, id});
  for (const auto& [peer, asked] : search->second.asked) {
    if (!asked.answered) late_.expect(id, peer, asked.source.seat, search->second.key, asked.at);
  }
  Payer& payer = payers_.at(search->second.payer);
  if (!payer.waiting.erase({search->second.place, id})) {
    --payer.running;
    --running_;
    window_.on_ended(runtime_.now() - search->second.started);
  }
  if (payer.waiting.empty() && payer.running == 0) payers_.erase(search->second.payer);
  searches_.erase(search);
}

void HistorySearches::finish(Id id, Found found) {
  const auto done = std::move(searches_.at(id).done);
  cancel(id);
  done(std::move(found));
}

HistorySearches::Payer* HistorySearches::next_payer() {
  Payer* next = nullptr;
  for (auto& [institution, payer] : payers_) {
    if (payer.waiting.empty() || !window_.has_room(running_, payer.running == 0)) continue;
    if (next == nullptr ||
        std::pair(payer.running, payer.waiting.oldest()) < std::pair(next->running, next->waiting.oldest()))
      next = &payer;
  }
  return next;
}

Time HistorySearches::poll(std::size_t most_steps) {
  const Time now = runtime_.now();
  for (std::size_t step = 0; step < most_steps; ++step) {
    if (!wakes_.empty() && wakes_.begin()->first <= now) {
      on_due(wakes_.begin()->second);
    } else if (Payer* payer = next_payer()) {
      const Id id = payer->waiting.take_next();
      ++payer->running;
      ++running_;
      searches_.at(id).started = now;
      wake_at(id, searches_.at(id), never);
      search_here(id, searches_.at(id));
    } else {
      break;
    }
  }
  if (next_payer() != nullptr) return now;
  return wakes_.empty() ? never : wakes_.begin()->first;
}

void HistorySearches::on_due(Id id) {
  const Search& search = searches_.at(id);
  if (payers_.at(search.payer).waiting.contains({search.place, id})) return finish(id, {});
  for (const auto& [peer, asked] : search.asked) {
    if (!asked.answered) reputations_.on_failed(asked.source, next_source_after, runtime_.now());
  }
  move_on(id);
}

std::optional<SegmentNumber> HistorySearches::segment_of(const Target& target) const {
  if (const auto* run = std::get_if<RunFrom>(&target))
    return run->first.position / cluster_.segment_entries();
  if (const auto* run = std::get_if<EntriesAt>(&std::get<Sought>(target)))
    return run->start / cluster_.segment_entries();
  const auto* chain = std::get_if<ChainFrom>(&std::get<Sought>(target));
  return chain ? std::optional(chain->start / cluster_.segment_entries()) : std::nullopt;
}

FetchChunks HistorySearches::request_for(Id id, const RunFrom& run) const {
  const TreeShape& shape = tree_.shape();
  const u64 chunk = (run.first.position >> shape.fan_bits()) % shape.chunks();
  return {id, run.first.position >> shape.segment_bits(), climb(run.first)[shape.segment_bits()],
          static_cast<u32>(chunk), static_cast<u32>(chunks_per_run(shape) - chunk % chunks_per_run(shape))};
}

void HistorySearches::search_here(Id id, Search& search) {
  // A segment whose root has left memory has left the disk too.
  const auto segment = segment_of(search.target);
  if (segment && !tree_.root_of({0, *segment})) return move_on(id);
  if (const auto* run = std::get_if<RunFrom>(&search.target)) {
    local_.read(request_for(id, *run), [this, id](const Chunks& reply) { judge(id, std::nullopt, reply); });
  } else {
    local_.look_up(std::get<Sought>(search.target), [this, id](StoredHistory::Findings findings) {
      judge(id, std::nullopt, std::move(findings.entries));
    });
  }
}

std::optional<PeerId> HistorySearches::next_source(const Search& search) const {
  const Time now = runtime_.now();
  const auto segment = segment_of(search.target);
  const std::set<Seat> asked_seats = search.sources.asked_seats();
  // A seat's second source comes after every other seat's first, however many links a faulty one opens.
  using Rank = std::tuple<bool, bool, Duration>;
  return search.sources.next([&](PeerId peer, const Neighbour& source) -> std::optional<Rank> {
    if (segment ? !source.offered.contains(*segment) : source.offered.first >= source.offered.end)
      return std::nullopt;
    const bool must_be_asked = late_.find(peer, source.seat, search.key) == nullptr;
    return Rank(must_be_asked, asked_seats.contains(source.seat), reputations_.cost(source, now));
  });
}

void HistorySearches::move_on(Id id) {
  Search& search = searches_.at(id);
  const Time now = runtime_.now();
  const std::optional<PeerId> next = next_source(search);
  if (!next) {
    // Of any 2f + 1 seats, an honest one has each safe segment, so after their denials silence means little.
    std::set<Seat> denied = search.sources.asked_seats();
    for (const auto& [peer, asked] : search.asked) denied.erase(asked.source.seat);
    if (search.asked.empty() || (search.last_wait && now >= search.wake)) return finish(id, {});
    if (std::exchange(search.last_wait, true)) return;
    const bool hopeless = denied.size() >= cluster_.quorum();
    return wake_at(id, search, now + (hopeless ? next_source_after : last_source_patience));
  }
  const Neighbour& source = *neighbours_.find(*next);
  search.sources.on_asked(*next, source);
  search.last_wait = false;
  wake_at(id, search, now + patience());
  if (const LateReplies::Kept* kept = late_.find(*next, source.seat, search.key)) {
    search.asked[*next] = {source, now - kept->took};
    return std::visit([&](const auto& reply) { on_reply(*next, as_reply_to(id, search.target, reply)); },
                      kept->reply);
  }
  search.asked[*next] = {source, now};
  const auto* run = std::get_if<RunFrom>(&search.target);
  peers_.send_to(*next, run != nullptr
                            ? HistoryMessage{request_for(id, *run)}
                            : HistoryMessage{LookUp{id, std::get<Sought>(search.target), search.payer}});
}

// Under a fixed limit, vaults that are all slow would each be asked everything, and so get slower still.
Duration HistorySearches::patience() const {
  return std::clamp(2 * reputations_.usual(runtime_.now()), next_source_after, last_source_patience);
}

void HistorySearches::wake_at(Id id, Search& search, Time when) {
  wakes_.erase({search.wake, id});
  search.wake = when;
  wakes_.emplace(when, id);
}

template <class Reply>
HistorySearches::Search* HistorySearches::take_answer(PeerId peer, const Reply& reply) {
  const auto search = searches_.find(reply.query);
  if (search == searches_.end()) {
    if (const Neighbour* source = neighbours_.find(peer)) late_.on_reply(peer, source->seat, reply, runtime_.now());
    return nullptr;
  }
  const auto asked = search->second.asked.find(peer);
  if (asked == search->second.asked.end() || std::exchange(asked->second.answered, true)) return nullptr;
  return &search->second;
}

void HistorySearches::on_reply(PeerId peer, const LookedUp& reply) {
  const Search* search = take_answer(peer, reply);
  if (!search) return;
  if (!std::holds_alternative<Sought>(search->target)) return conclude(reply.query, peer, {}, true);
  judge(reply.query, peer, reply.entries);
}

void HistorySearches::on_reply(PeerId peer, const Chunks& reply) {
  const Search* search = take_answer(peer, reply);
  if (!search) return;
  if (!std::holds_alternative<RunFrom>(search->target)) return conclude(reply.query, peer, {}, true);
  judge(reply.query, peer, reply);
}

void HistorySearches::judge(Id id, std::optional<PeerId> peer, std::vector<FoundEntry> entries) {
  if (!searches_.contains(id)) return;
  if (entries.empty()) return conclude(id, peer, {}, false);
  if (!answers(tree_.shape(), std::get<Sought>(searches_.at(id).target), entries))
    return conclude(id, peer, {}, true);
  using Climbed = std::vector<std::pair<FoundEntry, std::vector<Digest>>>;
  const auto compare = [this, id, peer](Climbed climbed) {
    Found found;
    for (auto& [one, nodes] : climbed) {
      // The source may know more of the tree than this replica, or less. The highest node that both know
      // counts.
      std::optional<Digest> known;
      for (; !nodes.empty(); nodes.pop_back()) {
        const auto height = static_cast<unsigned>(nodes.size() - 1);
        known = tree_.subtree(height, one.position >> height);
        if (known) break;
      }
      if (!known) break;
      if (*known != nodes.back()) return conclude(id, peer, {}, true);
      one.path.resize(nodes.size() - 1);
      if (!tree_.extend(one.position, one.path)) break;
      found.entries.push_back(std::move(one));
    }
    conclude(id, peer, std::move(found), false);
  };
  runtime_.run(
      Queue::compute,
      [entries = std::move(entries)] {
        Climbed climbed;
        for (const FoundEntry& one : entries) climbed.emplace_back(one, climb(one));
        return climbed;
      },
      compare);
}

void HistorySearches::judge(Id id, std::optional<PeerId> peer, const Chunks& reply) {
  if (!searches_.contains(id)) return;
  if (reply.chunks.empty() || reply.chunks.size() > chunks_per_run(tree_.shape()))
    return conclude(id, peer, {}, !reply.chunks.empty());
  runtime_.run(
      Queue::bulk_read,
      [shape = tree_.shape(), first = std::get<RunFrom>(searches_.at(id).target).first,
       chunks = reply.chunks] { return proved_run(shape, first, chunks); },
      [this, id, peer](std::optional<Bytes> run) {
        const bool is_false = !run;
        conclude(id, peer, {.run = std::move(run).value_or(Bytes())}, is_false);
      });
}

void HistorySearches::conclude(Id id, std::optional<PeerId> peer, Found found, bool lied) {
  if (!searches_.contains(id)) return;
  Search& search = searches_.at(id);
  const Time now = runtime_.now();
  const bool success = !found.run.empty() || !found.entries.empty();
  if (peer) {
    const Asked asked = search.asked.extract(*peer).mapped();
    if (!success) late_.forget(*peer, asked.source.seat, search.key);
    if (lied) {
      reputations_.on_lied(asked.source, now);
    } else if (success) {
      reputations_.on_answered(asked.source, now - asked.at, now);
    } else if (now - asked.at > untried_source) {
      reputations_.on_failed(asked.source, now - asked.at, now);  // saying no is fine; saying it late is not
    }
  }
  if (success) {
    search.asked.clear();  // nobody needs their replies
    return finish(id, std::move(found));
  }
  const auto still_due = [&](const auto& one) { return now < one.second.at + patience(); };
  if (std::ranges::none_of(search.asked, still_due)) move_on(id);
}

}  // namespace keelhold
