#include "client/core/book_payer.hpp"

#include "client/core/dated_key.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Leaves room in a frame for the command's other fields, its signature and its tags.
constexpr std::size_t max_calls_bytes = 62'100;
// Keeps a standby's cache recent, and the ledger's time well within max_key_lead.
constexpr Duration probe_interval = 30s;
constexpr Duration refused_probe_interval = 1s;
// Jobs run in parallel, and a page that is not in the system's cache takes about 0.1 ms.
constexpr std::size_t look_ups_per_job = 32;

std::size_t call_bytes(const std::vector<CallOperation>& operations) {
  return encoded_size(Call{}) + encoded_size(operations);
}

bool is_cancellation(const std::vector<CallOperation>& operations) {
  return operations.size() == 1 && std::holds_alternative<CancelKey>(operations.front());
}

}  // namespace

BookPayer::CachedBook::CachedBook(Runtime& runtime, LedgerLink& link, Files& files,
                                  const PayerOptions& options, const BookReading& book, Time time)
    : cache(runtime, book.format1.last_id, book.last_id, time),
      reader(runtime, link, cache, options.book),
      keeper(runtime, files, link, cache, options.ledger, options.book, options.files) {}

BookPayer::BookPayer(Runtime& runtime, LedgerLink& link, Files* files, const PayerOptions& options)
    : runtime_(runtime), link_(link), files_(files), options_(options), fetcher_(link, options.book) {}

void BookPayer::pay(PayRequest request, Time deadline, OnAnswer done) {
  KEELHOLD_ASSERT(!request.key || files_ != nullptr);
  KEELHOLD_ASSERT(!request.is_old_key || options_.keeps_whole_book);
  Call call{.atomic = request.atomic, .operations = std::move(request.operations)};
  if (!is_well_formed(call) || call_bytes(call.operations) > max_calls_bytes) {
    return done({PayStatus::malformed});
  }
  if (refusal_) return done({*refusal_});
  if (std::max(operations_ + call.operations.size(), keys_.size() + 1) > options_.max_operations) {
    return done({PayStatus::busy});
  }

  const KeyDigest digest = request.key
                               ? key_digest(options_.ledger, options_.book, *request.key)
                               : std::bit_cast<KeyDigest>(std::array{runtime_.random(), runtime_.random()});
  const auto [place, is_new] = keys_.try_emplace(digest);
  if (is_new)
    place->second = std::make_shared<PendingKey>(PendingKey{digest, !request.key, request.is_old_key});
  const Key key = place->second;
  const u64 number = ++attempts_;
  operations_ += call.operations.size();
  key->attempts.push_back({number, call.atomic, std::move(call.operations), std::move(done),
                           deadlines_.add(deadline, [this, key, number] { expire(key, number); })});
  if (!is_new) return;
  if (key->is_fresh) return to_send_.push_back(key);
  if (const auto date = date_of_key(*request.key)) key->not_before = *date - max_key_lead;
  look_up(key);
}

Time BookPayer::poll() {
  const Time now = runtime_.now();
  deadlines_.expire_until(now);
  WakeTime wake(now);
  if (cached_) {
    const KeyCache& cache = cached_->cache;
    const std::array<u64, 3> progress{cache.begin(), cache.end(), last_answered_};
    if (std::exchange(blocked_at_, progress) != progress) {
      for (const Key& key : std::exchange(blocked_, {})) look_up(key);
    }
    search_files();
    wake.offer(cached_->keeper.poll(cache_horizon()));
    wake.offer(cached_->reader.read_on(book_->last_id));
    if (!is_warm() && !cached_->keeper.is_loading()) cached_->reader.read_back();
  }
  scan_for_fresh_keys();
  fetcher_.poll();
  send_commands();
  wake.offer(next_probe_);
  return std::min(wake.earliest(), deadlines_.next());
}

// A key expires only by both clocks, so that one clock that leaps ahead does no harm.
Time BookPayer::horizon() const {
  return std::min(runtime_.now(), ledger_time_) - key_retention;
}

// A key that nobody waits for any more is given up at its next step.
bool BookPayer::is_wanted(const Key& key) {
  if (key->attempts.empty()) finish(key);
  return !key->is_finished;
}

void BookPayer::look_up(const Key& key) {
  if (!is_wanted(key)) return;
  const KeyCache& cache = cached_->cache;
  const Time since = key->is_old ? Time{} : std::max(horizon(), key->not_before);
  key->is_cold = !cache.reaches(since);
  if (key->is_cold || cache.end() < key->needs_id || last_answered_ < key->needs_answer) {
    return blocked_.push_back(key);
  }
  KeyLookUp in_memory = cache.look_up(key->digest, since);
  if (in_memory.files.empty()) return on_looked_up(key, in_memory);
  disk_look_ups_.push_back({key, std::move(in_memory)});
}

void BookPayer::search_files() {
  const auto search = [](std::vector<DiskLookUp>& batch) {
    for (DiskLookUp& one : batch) {
      for (const KeyFile::Shared& file : one.look_up.files) {
        const auto read = file->find(one.look_up.search);
        if (read) continue;
        one.failed = file;
        one.error = read.error();
      }
    }
  };
  const auto report = [this](const std::vector<DiskLookUp>& batch) {
    for (const DiskLookUp& one : batch) {
      if (one.failed) {
        cached_->keeper.reject(one.failed, one.error);
        look_up(one.key);
      } else {
        on_looked_up(one.key, one.look_up);
      }
    }
  };
  std::vector<DiskLookUp> all = std::exchange(disk_look_ups_, {});
  for (std::span rest(all); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), look_ups_per_job));
    rest = rest.subspan(some.size());
    const auto batch = std::make_shared<std::vector<DiskLookUp>>(std::make_move_iterator(some.begin()),
                                                                 std::make_move_iterator(some.end()));
    runtime_.submit(Queue::supply, [search, batch] { search(*batch); }, [report, batch] { report(*batch); });
  }
}

void BookPayer::on_looked_up(const Key& key, const KeyLookUp& look_up) {
  if (!is_wanted(key)) return;
  if (look_up.search.found) return fetch(key, *look_up.search.found);
  // Other gateways will not look before `not_before`, so the entry must not be dated earlier. The ledger's
  // time goes back only when operators correct it, and then this clock is the guard.
  if (runtime_.now() < key->not_before) return refuse(key, PayStatus::dated_ahead);
  if (ledger_time_ < key->not_before) {
    if (key->needs_answer != 0) return refuse(key, PayStatus::dated_ahead);
    key->needs_answer = last_sent_ + 1;
    needs_probe_ = true;
    return blocked_.push_back(key);
  }
  key->read_to = look_up.read_to;
  to_send_.push_back(key);
}

// A fresh key can be in the book only if a copy of its own command has paid it, and so only after `read_to`.
void BookPayer::scan_for_fresh_keys() {
  if (is_scanning_ || to_scan_for_.empty()) return;
  TransferId after = book_->last_id;
  for (const Key& key : to_scan_for_) after = std::min(after, *key->read_to);
  is_scanning_ = true;
  link_.fetch({options_.book, after}, PageQuery::max_entries, [this, after](const EntryPage& page) {
    is_scanning_ = false;
    const std::vector<BookRun> runs = runs_in(page);
    std::map<KeyDigest, TransferId> paid;
    for (const BookRun& run : runs) {
      if (run.key) paid.try_emplace(*run.key, run.first);
    }
    for (const Key& key : std::exchange(to_scan_for_, {})) {
      if (!is_wanted(key)) continue;
      if (const auto found = paid.find(key->digest); found != paid.end()) {
        fetch(key, found->second);
        continue;
      }
      if (*key->read_to >= after) key->read_to = std::max(*key->read_to, runs.back().last);
      if (*key->read_to >= key->needs_id) {
        to_send_.push_back(key);
      } else {
        to_scan_for_.push_back(key);
      }
    }
  });
}

void BookPayer::fetch(const Key& key, TransferId id) {
  fetcher_.fetch(id, key->attempts.front().operations.size(),
                 [this, key, id](std::optional<RecordedCall> call) {
                   if (call && call->key == key->digest) return answer(key, *call, 0);
                   runtime_.warn("id {} of book {} does not have the key that led to it", id, options_.book);
                   refuse(key, PayStatus::unknown);
                 });
}

void BookPayer::send_commands() {
  while (!to_send_.empty() && link_.has_room()) {
    CommandBody body;
    std::vector<SentCall> sent;
    std::size_t operations = 1;  // the read
    std::size_t bytes = 0;
    for (; !to_send_.empty(); to_send_.pop_front()) {
      const Key& key = to_send_.front();
      if (!is_wanted(key)) continue;
      const Attempt& attempt = key->attempts.front();
      operations += attempt.operations.size();
      bytes += call_bytes(attempt.operations);
      if (operations > limits::operations_per_request || bytes > max_calls_bytes) break;
      // No id has a fresh key until it has been sent once.
      if (!key->read_to) key->read_to = book_->last_id;
      body.calls.push_back({options_.book, key->digest, *key->read_to, attempt.atomic, attempt.operations});
      sent.push_back({key, attempt.number});
    }
    if (!sent.empty()) send(std::move(body), std::move(sent));
  }
  if (!is_probing_ && (needs_probe_ || runtime_.now() >= next_probe_)) send({}, {});
}

// Every command reads the book, which tells how far a call that is behind must read, and why one is refused.
void BookPayer::send(CommandBody body, std::vector<SentCall> sent) {
  body.reads = {ReadBook{options_.book}};
  needs_probe_ = false;
  is_probing_ = is_probing_ || sent.empty();
  const auto kept = std::make_shared<CommandBody>(std::move(body));
  link_.send(
      admissions_, *kept,
      [this, kept, sent = std::move(sent), number = ++last_sent_](const GatewayResult& result, Time time) {
        if (sent.empty()) is_probing_ = false;
        last_answered_ = std::max(last_answered_, number);
        learn(result, time);
        next_probe_ = runtime_.now() + jittered(runtime_, refusal_ ? refused_probe_interval : probe_interval);
        for (std::size_t index = 0; index < sent.size(); ++index) {
          on_call_result(sent[index], std::move(kept->calls[index]),
                         index < result.calls.size() ? result.calls[index] : CallResult{result.disposition});
        }
      });
}

void BookPayer::learn(const GatewayResult& result, Time time) {
  if (result.position < position_) return;
  ledger_time_ = result.position > position_ ? time : std::max(ledger_time_, time);
  position_ = result.position;
  const auto* book = result.reads.empty() ? nullptr : std::get_if<BookReading>(&result.reads.front());
  if (book != nullptr) {
    refusal_.reset();
    book_ = *book;
    if (!cached_ && files_ != nullptr) cached_.emplace(runtime_, link_, *files_, options_, *book, time);
  } else if (result.disposition == Disposition::executed) {
    refusal_ = PayStatus::wrong_book;
  } else {
    refusal_ =
        result.disposition == Disposition::not_admitted ? PayStatus::not_admitted : PayStatus::not_ready;
  }
  // What waits may have been posted by a thief, during a revocation. It must not be signed anew.
  const bool is_new_admission = std::exchange(admissions_, result.admissions) != result.admissions;
  if (!is_new_admission && !refusal_) return;
  std::vector<Attempt> dropped;
  while (!keys_.empty()) std::ranges::move(finish(Key(keys_.begin()->second)), std::back_inserter(dropped));
  for (const Attempt& attempt : dropped) attempt.done({refusal_.value_or(PayStatus::unknown)});
}

void BookPayer::on_call_result(const SentCall& sent, Call call, const CallResult& result) {
  const Key& key = sent.key;
  if (result.disposition == Disposition::executed && cached_) {
    cached_->cache.append({result.id, result.id + result.count - 1, key->digest, result.time});
  }
  if (!is_wanted(key)) return;
  if (result.disposition == Disposition::executed) {
    return answer(key, {key->digest, call.atomic, std::move(call.operations), result}, sent.attempt);
  }
  if (result.disposition == Disposition::known) return fetch(key, result.id);
  if (result.disposition != Disposition::behind) return refuse(key, PayStatus::unknown);
  // That does not say that nothing happened: this may be a copy of a command that paid.
  if (book_->last_id <= call.read_to) return refuse(key, PayStatus::unknown);
  key->needs_id = book_->last_id;
  if (key->is_fresh) return to_scan_for_.push_back(key);
  cached_->reader.hurry_to(key->needs_id);
  look_up(key);
}

void BookPayer::expire(const Key& key, u64 attempt) {
  const auto found = std::ranges::find(key->attempts, attempt, &Attempt::number);
  KEELHOLD_ASSERT(found != key->attempts.end());
  const OnAnswer done = std::move(found->done);
  operations_ -= found->operations.size();
  key->attempts.erase(found);
  done({key->is_cold ? PayStatus::not_ready : PayStatus::unknown});
}

std::vector<BookPayer::Attempt> BookPayer::finish(const Key& key) {
  if (std::exchange(key->is_finished, true)) return {};
  keys_.erase(key->digest);
  for (const Attempt& attempt : key->attempts) {
    deadlines_.cancel(attempt.deadline);
    operations_ -= attempt.operations.size();
  }
  return std::exchange(key->attempts, {});
}

void BookPayer::answer(const Key& key, const RecordedCall& call, u64 paying_attempt) {
  const bool is_whole = call.operations.size() == call.result.count;
  for (const Attempt& attempt : finish(key)) {
    const bool is_replay = attempt.number != paying_attempt;
    if (is_whole && is_cancellation(call.operations)) {
      attempt.done({PayStatus::discarded, call.result, is_replay});
    } else if (is_whole && attempt.atomic == call.atomic && attempt.operations == call.operations) {
      attempt.done({PayStatus::decided, call.result, is_replay});
    } else {
      attempt.done(
          {is_cancellation(attempt.operations) ? PayStatus::already_decided : PayStatus::other_contents});
    }
  }
}

void BookPayer::refuse(const Key& key, PayStatus status) {
  for (const Attempt& attempt : finish(key)) attempt.done({status});
}

}  // namespace keelhold
