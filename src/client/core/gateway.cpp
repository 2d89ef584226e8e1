#include "client/core/gateway.hpp"

#include "client/core/statement_walk.hpp"
#include "protocol/limits.hpp"
#include "protocol/payments.hpp"

namespace keelhold {
namespace {

// After the ledger has turned an order away, as it does a revoked key's.
constexpr Duration hold_time = 1s;
// Between the headers against which one entry is sought.
constexpr Duration renewal_gap_min = 100ms;
constexpr Duration renewal_gap_max = 4s;
// Replies about the earlier ones may still be on their way.
constexpr std::size_t headers_kept = 8;

bool always() {
  return true;
}

TransferReply last_word_in(const ProvenEntry& proven, TransferId id) {
  const JournalEntry& entry = proven.entry;
  switch (entry.kind) {
    case EntryKind::void_ids:
      return {{.id = id}, Fate::void_id, Outcome::invalid, proven.position};
    case EntryKind::transfer:
    case EntryKind::funding:
    case EntryKind::opening:
    case EntryKind::admission:
    case EntryKind::revocation:
    case EntryKind::set_time:  // only a transfer comes here, since the others decide no id
      break;
  }
  return {entry.transfer(), Fate::decided, entry.outcome, proven.position};
}

}  // namespace

Gateway::Gateway(GatewayId id, SigningKey key, Trust& trust, Runtime& runtime, DoorLinks& links,
                 Outbox& outbox)
    : id_(id),
      key_(key),
      cluster_(trust.cluster()),
      runtime_(runtime),
      outbox_(outbox),
      session_(cluster_.id(), id, key_.public_key(), runtime, outbox),
      tagger_(cluster_, key_),
      router_(trust, runtime, links, key_, [this] { return sign({ReadNextId{}}); }) {}

void Gateway::start(Time deadline, OnHeader done, OnTransfer late) {
  late_ = std::move(late);
  OutboxContents contents = outbox_.recover();
  for (const Transfer& transfer : contents.transfers) {
    unsettled_.emplace(transfer.id, Unsettled{transfer});
    unsent_.push_back(transfer.id);
  }
  next_id_ = std::max(next_id_, contents.next_id);
  // The outbox may have skipped ids that neither it nor the ledger has a payment for.
  next_id_ = std::max(next_id_, contents.state.held_below);
  starting_ = Waiter<std::optional<AttestedHeader>>::make(deadlines_, deadline, {}, std::move(done));
  session_.start(std::move(contents.state));
  send_orders();
}

void Gateway::send_session_order() {
  auto operations = session_.take_question();
  if (!operations) return;
  router_.submit(sign(std::move(*operations)), [this](const Answer& answer) {
    note_ledger_time(answer);
    const OperationResult& next_id = answer.result.operations.front();
    if (next_id.outcome != Outcome::ok) {
      hold_back();
      return session_.ask_again();
    }
    next_id_ = std::max(next_id_, next_id.value);
    // Those that wait below the ledger's next id have executed, or else another program has spent their ids.
    const auto unspent = unsettled_.lower_bound(next_id.value);
    const TransferId spent = unspent == unsettled_.begin() ? 0 : std::prev(unspent)->first;
    session_.on_answer(answer.result.operations, next_id_, spent,
                       [this, attested = answer.attested] { on_session_settled(attested); });
  });
}

// The leases have just shown that this clock is nearly right. The ledger's may be dated in the future.
void Gateway::note_ledger_time(const Answer& answer) {
  ledger_time_ = std::max(ledger_time_, std::min(answer.attested->header.time, runtime_.now()));
}

void Gateway::on_session_settled(const Attested& attested) {
  if (const auto refused = refusal()) runtime_.warn("payments are refused: {}", refused->message);
  if (!std::exchange(is_started_, true)) saved_below_ = next_id_;
  if (session_.is_open()) resolve_held();
  if (starting_) std::exchange(starting_, nullptr)->tell(*attested);
  for (const auto& [waiter, header] : std::exchange(awaiting_session_, {})) waiter->tell(*header);
}

// The floor is past the transfers that are held back. So once one order of this session has executed, the
// journal says of each whether it had executed before, and otherwise its id is void.
void Gateway::resolve_held() {
  unsent_.erase(unsent_.begin(), std::ranges::lower_bound(unsent_, session_.held_below()));
  if (unsettled_.empty() || unsettled_.begin()->first >= session_.held_below()) return;
  auto on_result = [this, number = session_.number(), token = session_.token()](const OperationResult& result,
                                                                                const Attested& attested) {
    if (result.outcome != Outcome::ok || result.value != token) return session_.on_ended(number);
    if (number != session_.number()) return;
    for (const auto& entry : unsettled_) {
      const TransferId id = entry.first;
      if (id >= session_.held_below()) break;
      settle_from_journal(id, attested);
    }
  };
  ask({ReadGateway{GatewayField::session_token}, std::move(on_result), always});
}

Expected<> Gateway::release(std::span<const TransferId> ids, Time deadline, OnReleased done) {
  struct Checks {
    std::vector<Transfer> replaced;
    std::size_t missing = 0;
    Expected<> result;
  };
  auto taken = take_held(ids);
  KEELHOLD_TRY(taken);
  const auto checks = std::make_shared<Checks>(Checks{std::move(*taken), ids.size()});
  const auto take = [=, this](const Expected<>& checked) {
    if (checks->result) checks->result = checked;
    if (--checks->missing > 0) return;
    if (checks->result) checks->result = check_can_pay(checks->replaced.size());
    if (checks->result) return replace(checks->replaced, /*pays=*/true, deadline, done);
    for (const Transfer& transfer : checks->replaced) {
      released_.erase(transfer.id);
      held_.emplace(transfer.id, transfer);
    }
    done(tl::unexpected(checks->result.error()));
  };
  for (const Transfer& held : checks->replaced) {
    find_earlier_verdict(held.id, deadline, [take, id = held.id](const auto& earlier) {
      if (!earlier) return take(tl::unexpected(earlier.error()));
      if (!*earlier) return take({});
      take(failure("the payment with id {} has its verdict under its earlier id {}: discard it", id,
                   (*earlier)->transfer.id));
    });
  }
  return {};
}

Expected<> Gateway::discard(std::span<const TransferId> ids, Time deadline, OnTransfers done) {
  const auto taken = take_held(ids);
  KEELHOLD_TRY(taken);
  auto check = [=, this, held = std::vector(ids.begin(), ids.end())](std::span<const TransferReply> told) {
    const auto replies = std::make_shared<std::vector<TransferReply>>(told.begin(), told.end());
    const auto missing = std::make_shared<std::size_t>(told.size());
    for (std::size_t index = 0; index < told.size(); ++index) {
      find_earlier_verdict(held[index], deadline, [=](const auto& earlier) {
        TransferReply& reply = (*replies)[index];
        reply = earlier ? earlier->value_or(reply) : TransferReply{reply.transfer};
        if (--*missing == 0) done(*replies);
      });
    }
  };
  replace(*taken, /*pays=*/false, deadline, std::move(check));
  return {};
}

Expected<std::vector<Transfer>> Gateway::take_held(std::span<const TransferId> ids) {
  KEELHOLD_TRY(check_can_pay(ids.size()));
  std::set<TransferId> chosen;
  for (const TransferId id : ids) {
    if (!held_.contains(id) || !chosen.insert(id).second)
      return failure("gateway {} holds back no payment with id {}", id_, id);
  }
  released_.merge(chosen);
  std::vector<Transfer> taken;
  for (const TransferId id : ids) taken.push_back(held_.extract(id).mapped());
  return taken;
}

void Gateway::find_earlier_verdict(TransferId id, Time deadline, OnEarlierVerdict done) {
  outbox_.find_replaced(id, [=, this](const Expected<std::vector<Transfer>>& replaced) {
    if (!replaced) return done(tl::unexpected(replaced.error()));
    if (replaced->empty()) return done({});
    const auto take = [=, this, earlier = replaced->front()](const TransferReply& entry) {
      if (entry.fate == Fate::unknown || entry.fate == Fate::unused)
        return done(failure("run this again: {}", trouble()));
      if (entry.fate == Fate::decided && entry.transfer == earlier) return done(entry);
      find_earlier_verdict(earlier.id, deadline, done);
    };
    if (const auto asked = look_up(replaced->front().id, deadline, take); !asked)
      done(tl::unexpected(asked.error()));
  });
}

void Gateway::replace(std::span<const Transfer> replaced, bool pays, Time deadline, OnTransfers done) {
  std::vector<Payment> payments;
  for (const Transfer& old : replaced)
    payments.push_back({old.debit, old.credit, pays ? old.amount : 0, old.reference});
  take_in(payments, replaced, {}, deadline, std::move(done), {});
}

void Gateway::hold_again(const Transfer& transfer, Time deadline, OnTransfer done) {
  const auto may_hold = [this, id = transfer.id] {
    return !refusal() && !unsettled_.contains(id) && !released_.contains(id);
  };
  auto waiter = Waiter<TransferReply>::make(deadlines_, may_hold() ? deadline : runtime_.now(), {transfer},
                                            std::move(done));
  if (!may_hold()) return;
  outbox_.save({&transfer, 1}, [=, this] {
    if (!may_hold()) return waiter->tell({transfer});
    held_.emplace(transfer.id, transfer);
    waiter->tell({transfer, Fate::held});
  });
}

std::optional<Error> Gateway::refusal() const {
  if (auto refused = session_.refusal()) return refused;
  if (~next_id_ >= limits::id_window + limits::operations_per_request) return std::nullopt;
  return Error{fmt::format("gateway {} has run out of ids. Have the operators retire the number", id_)};
}

Expected<> Gateway::check_can_pay(std::size_t payments) const {
  if (const auto refused = refusal()) return tl::unexpected(*refused);
  if (!is_started()) return failure("gateway {} has not heard from the cluster yet", id_);
  if (payments == 0) return failure("a batch needs at least one payment");
  if (unsettled_.size() >= most_waiting) return failure("gateway {} has too many transfers waiting", id_);
  if (payments + limits::id_window > ~next_id_) return failure("gateway {} has run out of ids", id_);
  return {};
}

Expected<> Gateway::transfer(std::span<const Payment> payments, Time deadline, OnTransfers done,
                             OnSaved saved, std::string_view key) {
  KEELHOLD_TRY(check_can_pay(payments.size()));
  take_in(payments, {}, key, deadline, std::move(done), std::move(saved));
  return {};
}

void Gateway::take_in(std::span<const Payment> payments, std::span<const Transfer> replaced,
                      std::string_view key, Time deadline, OnTransfers done, OnSaved saved) {
  auto batch = std::make_shared<Batch>(Batch{.undecided = payments.size(), .done = std::move(done)});
  batch->called = runtime_.now();
  std::vector<Transfer> transfers;
  transfers.reserve(payments.size());
  batch->replies.reserve(payments.size());
  for (const Payment& payment : payments) {
    Transfer transfer{next_id_++, payment.debit, payment.credit, payment.amount, payment.reference};
    transfer.origin = replaced.empty() ? session_.next_origin(transfer, bytes_of(key))
                                       : session_.next_origin(transfer, encode(replaced[transfers.size()]));
    transfers.push_back(transfer);
    batch->replies.push_back({transfer});
    unsettled_.emplace_hint(unsettled_.end(), transfer.id, Unsettled{transfer, batch});
  }
  saving_.push_back(batch);
  auto then = [this, batch, deadline, saved = std::move(saved)] { on_saved(batch, deadline, saved); };
  if (replaced.empty()) return outbox_.save(transfers, std::move(then));
  outbox_.save_releases(replaced, transfers, std::move(then));
}

void Gateway::on_saved(const std::shared_ptr<Batch>& batch, Time deadline, const OnSaved& saved) {
  if (!saving_.empty() && saving_.front() == batch) saving_.pop_front();
  for (const TransferReply& reply : batch->replies) unsent_.push_back(reply.transfer.id);
  saved_below_ = unsent_.back() + 1;
  // Not sooner: "unknown" names the ids, and a crash must not give them to other payments.
  if (batch->done) batch->deadline = deadlines_.add(deadline, [this, batch] { tell(*batch); });
  if (saved) saved(batch->replies.front().transfer.id);
  send_orders();
}

void Gateway::tell(Batch& batch) {
  deadlines_.cancel(batch.deadline);
  batch.replies.back().trace = tracer_.trace_of_call(batch.called);
  std::exchange(batch.done, nullptr)(batch.replies);
  for (const TransferReply& reply : batch.replies) {
    if (reply.fate != Fate::unknown && reply.fate != Fate::held) outbox_.forget(reply.transfer.id);
  }
}

void Gateway::on_transfer_result(TransferId id, const OperationResult& result, const Attested& attested) {
  if (id < session_.held_below()) return;  // resolve_held() finds out
  if (!unsettled_.contains(id)) return;    // it was void together with another
  const Transfer& transfer = unsettled_.at(id).transfer;
  if (is_verdict(result.outcome)) {
    session_.on_decided(transfer);
    settle(id, {transfer, Fate::decided, result.outcome, result.position});
  } else if (result.outcome == Outcome::decided_earlier) {
    if (result.value == transfer.origin) session_.on_decided(transfer);
    settle_from_journal(id, attested);
  } else {
    hold_back();
    unsent_.insert(std::ranges::lower_bound(unsent_, id), id);
  }
}

// One entry may make any number of ids void, and is fetched once for all of them.
void Gateway::settle_from_journal(TransferId id, Attested attested) {
  const auto found = [this, id](const ProvenEntry& proven, const AttestedHeader& /*under*/) {
    const JournalEntry& entry = proven.entry;
    if (entry.kind != EntryKind::void_ids) return settle(id, last_word_in(proven, id));
    const TransferId end = std::max(id + 1, std::min(entry.id + entry.amount, saved_below_));
    unsent_.erase(std::ranges::lower_bound(unsent_, entry.id), std::ranges::lower_bound(unsent_, end));
    for (auto next = unsettled_.lower_bound(entry.id); next != unsettled_.end() && next->first < end;
         next = unsettled_.lower_bound(entry.id)) {
      settle(next->first, last_word_in(proven, next->first));
    }
  };
  find_entry(id, std::move(attested), found, [this, id] { return unsettled_.contains(id); });
}

void Gateway::settle(TransferId id, const TransferReply& last_word) {
  auto found = unsettled_.extract(id);
  if (!found) return;  // each session looks for the verdicts of what is held back
  const Unsettled settled = std::move(found.mapped());
  TransferReply reply = reply_to(settled.transfer, last_word);
  // A spent id says nothing about a copy of the outbox, which may pay the same payment under another. So the
  // caller must not pay anew; a release is safe, since it is fenced and checked like any payment.
  const bool is_held = outbox_.is_durable() && reply.fate != Fate::decided;
  if (is_held) {
    reply = {settled.transfer, Fate::held};
    held_.emplace(id, settled.transfer);
  }
  if (Batch* batch = settled.batch.get(); batch != nullptr && batch->done) {
    batch->replies[id - batch->replies.front().transfer.id] = reply;
    if (--batch->undecided == 0) tell(*batch);
  } else {
    if (late_) late_(reply);
    if (!is_held) outbox_.forget(id);
  }
  for (const Asker& asker : settled.askers) asker.found(last_word);
}

Expected<> Gateway::ask_again(const Transfer& transfer, Time deadline, OnTransfer done) {
  Transfer asked = transfer;
  const auto pending = unsettled_.find(asked.id);
  if (asked.origin == 0 && pending != unsettled_.end()) asked.origin = pending->second.transfer.origin;
  return inquire(asked.id, asked, deadline, std::move(done));
}

std::vector<Transfer> Gateway::find_unsettled(const Payment& payment) const {
  std::vector<Transfer> found;
  for (const auto& [id, one] : unsettled_) {
    const Transfer equal{
        id, payment.debit, payment.credit, payment.amount, payment.reference, one.transfer.origin};
    if (one.transfer == equal) found.push_back(equal);
  }
  return found;
}

Expected<> Gateway::look_up(TransferId id, Time deadline, OnTransfer done) {
  return inquire(id, std::nullopt, deadline, std::move(done));
}

TransferReply Gateway::reply_about(Transfer asked, const TransferReply& last_word) const {
  const auto as_of = [&](const Transfer& other) {
    Transfer meant = asked;
    if (meant.origin == 0) meant.origin = other.origin;
    return meant;
  };
  const TransferReply reply = reply_to(as_of(last_word.transfer), last_word);
  if (reply.fate == Fate::decided) return reply;
  // If another process has taken the id, that may have been for the same payment.
  if (refusal()) return {asked};
  const auto held = held_.find(asked.id);
  if (held != held_.end() && held->second == as_of(held->second)) return {held->second, Fate::held};
  return {asked, reply.fate, reply.outcome, reply.position};
}

Expected<> Gateway::inquire(TransferId id, const std::optional<Transfer>& contents, Time deadline,
                            OnTransfer done) {
  if (!is_started()) return failure("gateway {} has not heard from the cluster yet", id_);
  if (id == 0) return failure("no transfer has id 0");
  KEELHOLD_TRY(check_room_to_ask());
  const TransferReply unknown{contents.value_or(Transfer{.id = id})};
  auto waiter = Waiter<TransferReply>::make(deadlines_, deadline, unknown, std::move(done));
  OnTransfer found = [=, this](const TransferReply& last_word) {
    waiter->tell(contents ? reply_about(*contents, last_word) : last_word);
  };
  auto is_wanted = [waiter] { return waiter->is_waiting(); };
  // Other contents could win the id from the transfer that it was given to, and none may overtake it.
  const auto pending = unsettled_.find(id);
  if (pending != unsettled_.end() && !refusal()) {
    // Or a caller that retries all through a stall would make them pile up.
    std::erase_if(pending->second.askers, [](const Asker& asker) { return !asker.is_wanted(); });
    pending->second.askers.push_back({found, is_wanted});
    // A crash has brought it back after its verdict. Doors may refuse to take it again, but they take reads.
    if (id < session_.kept_below() && !pending->second.batch) {
      auto if_own = [found, own = pending->second.transfer](const TransferReply& last_word) {
        if (last_word.fate == Fate::decided && last_word.transfer == own) found(last_word);
      };
      share_look_up(id, std::nullopt, {std::move(if_own), std::move(is_wanted)});
    }
  } else if (id >= saved_below_) {
    // Not shared, since `unused` must be no older than the call.
    ask_about(id, std::nullopt, std::move(found), std::move(is_wanted));
  } else {
    // With an outbox, nothing is ever signed but what waits in it.
    const bool may_send = !outbox_.is_durable() && !refusal();
    share_look_up(id, may_send ? contents : std::nullopt, {std::move(found), std::move(is_wanted)});
  }
  return {};
}

void Gateway::share_look_up(TransferId id, const std::optional<Transfer>& contents, Asker asker) {
  auto fetch = [this, id, contents] {
    auto finish = [this, id](const TransferReply& last_word) {
      last_word.fate == Fate::unused ? look_ups_.give_up(id) : look_ups_.finish(id, last_word);
    };
    ask_about(id, contents, std::move(finish), [this, id] { return look_ups_.is_wanted(id); });
  };
  look_ups_.join(id, std::move(asker), std::move(fetch));
}

void Gateway::ask_about(TransferId id, const std::optional<Transfer>& contents, OnTransfer found,
                        std::function<bool()> is_wanted) {
  auto on_result = [=, this](const OperationResult& result, const Attested& attested) {
    if (contents && is_verdict(result.outcome)) {
      return found({*contents, Fate::decided, result.outcome, result.position});
    }
    if (!contents && result.outcome == Outcome::ok && id >= result.value)
      return found({{.id = id}, Fate::unused});
    if (result.outcome == (contents ? Outcome::decided_earlier : Outcome::ok)) {
      return find_verdict(id, attested, found, is_wanted);
    }
    hold_back();
    ask_about(id, contents, found, is_wanted);
  };
  ask({contents ? Operation(*contents) : ReadNextId{}, std::move(on_result), is_wanted});
}

void Gateway::find_verdict(TransferId id, Attested attested, OnTransfer found,
                           std::function<bool()> is_wanted) {
  auto tell = [id, found = std::move(found)](const ProvenEntry& proven, const AttestedHeader& /*under*/) {
    found(last_word_in(proven, id));
  };
  find_entry(id, std::move(attested), std::move(tell), std::move(is_wanted));
}

FindVerdict Gateway::question_of(const EntrySearch& search) const {
  return {.gateway = id_, .id = search.id, .journal_size = search.headers.back()->header.journal_size};
}

void Gateway::find_entry(TransferId id, Attested attested, OnEntry found, std::function<bool()> is_wanted) {
  const Time now = runtime_.now();
  const auto search =
      std::make_shared<EntrySearch>(EntrySearch{id, {std::move(attested)}, now, now + renewal_gap_min});
  auto examine = [this, id, search, is_wanted, found = std::move(found)](const FromDoor& reply) {
    const auto* page = std::get_if<Entries>(&reply);
    if (page == nullptr) return Query::Finding::lie;
    if (page->entries.empty()) {
      if (runtime_.now() >= search->renew_at) renew(search, is_wanted);
      return Query::Finding::not_here;
    }
    const ProvenEntry& proven = page->entries.front();
    if (!proven.entry.decides(id_, id)) return Query::Finding::lie;
    for (const Attested& under : search->headers) {
      if (!is_included(proven, under->header)) continue;
      found(proven, *under);
      return Query::Finding::answered;
    }
    // It may be an honest reply about a header that is no longer kept.
    return search->headers.size() == headers_kept ? Query::Finding::not_here : Query::Finding::lie;
  };
  search->query = router_.ask({question_of(*search), std::move(examine), std::move(is_wanted)});
}

// A later id may have overtaken this one, whose entry then comes after the header that the search began with.
void Gateway::renew(const std::shared_ptr<EntrySearch>& search, std::function<bool()> is_wanted) {
  search->renew_at = never;
  auto on_result = [this, search](const OperationResult& /*result*/, const Attested& attested) {
    const Time now = runtime_.now();
    search->renew_at = now + std::min(now - search->began, renewal_gap_max);
    std::vector<Attested>& headers = search->headers;
    if (attested->header.journal_size <= headers.back()->header.journal_size) return;
    if (headers.size() == headers_kept) headers.erase(headers.begin());
    headers.push_back(attested);
    router_.amend(search->query, question_of(*search));
  };
  ask({ReadNextId{}, std::move(on_result), std::move(is_wanted)});
}

Expected<> Gateway::receipt(TransferId id, Time deadline, OnReceipt done) {
  KEELHOLD_TRY(check_room_to_ask());
  auto waiter = Waiter<Expected<std::optional<Receipt>>>::make(deadlines_, deadline, {}, std::move(done));
  auto is_wanted = [waiter] { return waiter->is_waiting(); };
  auto on_result = [=, this](const OperationResult& result, const Attested& attested) {
    if (result.outcome == Outcome::ok && (id == 0 || id >= result.value)) {
      return waiter->tell(failure("the journal has no entry for id {} of gateway {}", id, id_));
    }
    auto found = [=, this](const ProvenEntry& proven, const AttestedHeader& under) {
      waiter->tell(Receipt{cluster_.id(), proven, under});
    };
    find_entry(id, attested, std::move(found), is_wanted);
  };
  ask({ReadNextId{}, std::move(on_result), is_wanted});
  return {};
}

Expected<> Gateway::balance(AccountId account, Time deadline, OnAccount done) {
  return statement(account, 0, deadline, std::move(done));
}

Expected<> Gateway::statement(AccountId account, std::size_t lines, Time deadline, OnAccount done,
                              Position from) {
  KEELHOLD_TRY(check_room_to_ask());
  auto waiter = Waiter<std::optional<AccountReply>>::make(deadlines_, deadline, {}, std::move(done));
  auto on_result = [=, this](OperationResult result, const Attested& attested) {
    if (from != no_position) result.newest_entry = from;
    continue_walk(account, std::make_shared<StatementWalk>(account, result, attested->header, lines), waiter);
  };
  ask({ReadAccount{account}, std::move(on_result), [waiter] { return waiter->is_waiting(); }});
  return {};
}

void Gateway::continue_walk(AccountId account, std::shared_ptr<StatementWalk> walk,
                            std::shared_ptr<Waiter<std::optional<AccountReply>>> waiter) {
  if (walk->is_finished()) return waiter->tell(walk->finish());
  const auto rest = [=, this] {
    return WalkAccount{.gateway = id_,
                       .account = account,
                       .start = walk->next(),
                       .count = walk->page_size(),
                       .journal_size = walk->journal_size()};
  };
  // One query lasts until a whole page has come, in however many parts. If each part began a new one, a quick
  // door's single entries would make every honest page arrive too late.
  const auto query = std::make_shared<u64>();
  auto examine = [=, this, start = walk->next(),
                  whole = walk->entries_taken() + walk->page_size()](const FromDoor& reply) {
    const auto* page = std::get_if<Entries>(&reply);
    const std::size_t taken = walk->entries_taken();
    if (page == nullptr || !walk->take(page->entries, start)) return Query::Finding::lie;
    if (walk->entries_taken() == taken) return Query::Finding::not_here;
    if (walk->entries_taken() < whole && !walk->is_finished()) {
      router_.amend(*query, rest());
      return Query::Finding::in_part;
    }
    continue_walk(account, walk, waiter);
    return Query::Finding::answered;
  };
  *query = router_.ask({rest(), std::move(examine), [waiter] { return waiter->is_waiting(); }});
}

Expected<> Gateway::fresh_header(Time deadline, OnHeader done) {
  KEELHOLD_TRY(check_room_to_ask());
  auto waiter = Waiter<std::optional<AttestedHeader>>::make(deadlines_, deadline, {}, std::move(done));
  auto on_result = [this, waiter, number = session_.number(), token = session_.token()](
                       const OperationResult& result, const Attested& attested) {
    if (!is_started() || !outbox_.is_durable()) return waiter->tell(*attested);
    if (result.outcome != Outcome::ok || result.value != token) session_.on_ended(number);
    if (session_.is_open() || refusal()) return waiter->tell(*attested);
    std::erase_if(awaiting_session_, [](const auto& one) { return !one.first->is_waiting(); });
    awaiting_session_.emplace_back(waiter, attested);
  };
  // A machine that was restored with its memory still has the token, but lacks the ledger's last payments.
  auto on_kept = [this, number = session_.number()](const OperationResult& result,
                                                    const Attested& /*under*/) {
    if (result.outcome == Outcome::ok && result.value > saved_below_) session_.on_ended(number);
  };
  const auto is_wanted = [waiter] { return waiter->is_waiting(); };
  if (is_started() && outbox_.is_durable())
    asks_.push_back({ReadGateway{GatewayField::kept_below}, std::move(on_kept), is_wanted});
  ask({ReadGateway{GatewayField::session_token}, std::move(on_result), is_wanted});
  return {};
}

std::string Gateway::trouble() const {
  const auto refused = refusal();
  return refused ? refused->message : std::string(router_.trouble());
}

Expected<> Gateway::check_room_to_ask() {
  while (!asks_.empty() && !asks_.front().is_wanted()) asks_.pop_front();
  if (asks_.size() + look_ups_.in_line() >= most_waiting)
    return failure("gateway {} has too many reads waiting", id_);
  return {};
}

void Gateway::ask(Ask ask) {
  asks_.push_back(std::move(ask));
  send_orders();
}

void Gateway::hold_back() {
  held_until_ = runtime_.now() + jittered(runtime_, hold_time);
}

// Before it has started, a gateway does not know what else is under way in its name, and voids nothing.
TransferId Gateway::floor() const {
  if (!is_started()) return 0;
  const auto first = unsettled_.lower_bound(session_.held_below());
  return first == unsettled_.end() ? next_id_ : first->first;
}

// A call goes out at once if the router has room. Otherwise calls wait here, and share a signature later.
// That is what ends an overload: most of the cost is for each request, whatever it holds.
void Gateway::send_orders() {
  ask_apart_if_refused();
  if (router_.has_room() && runtime_.now() >= held_until_) send_session_order();
  while (!(asks_.empty() && unsent_.empty()) && router_.has_room() && runtime_.now() >= held_until_) {
    const bool fills_a_request = asks_.size() + unsent_.size() >= limits::operations_per_request;
    if ((!fills_a_request && router_.is_backed_up()) || !send_order()) return;
  }
  if (!asks_.empty() && router_.may_pass() && runtime_.now() >= held_until_) send_order(true);
}

void Gateway::ask_apart_if_refused() {
  std::deque<Ask>& asked = asked_with_payments_;
  while (!asked.empty() && !asked.front().is_wanted()) asked.pop_front();
  if (asked.empty() || !router_.is_a_payment_refused_by(1)) return;
  asks_.insert(asks_.begin(), asked.begin(), asked.end());
  asked.clear();
}

bool Gateway::send_order(bool is_passing) {
  std::vector<Operation> operations;
  std::vector<Ask> asked;
  std::vector<Ask> left_behind;
  for (; !asks_.empty() && operations.size() < limits::operations_per_request; asks_.pop_front()) {
    if (!asks_.front().is_wanted()) continue;
    if (is_passing && is_payment(asks_.front().operation)) {
      left_behind.push_back(std::move(asks_.front()));
    } else {
      operations.push_back(asked.emplace_back(std::move(asks_.front())).operation);
    }
  }
  asks_.insert(asks_.begin(), left_behind.begin(), left_behind.end());
  std::vector<TransferId> ids;
  if (!is_passing) ids = take_unsent(limits::operations_per_request - operations.size());
  for (const TransferId id : ids) operations.emplace_back(unsettled_.at(id).transfer);
  if (operations.empty()) return false;
  if (!ids.empty()) is_paying_ = outbox_.is_durable();
  const bool pays = std::ranges::any_of(operations, is_payment);
  std::vector<OnResult> ask_handlers;
  for (Ask& ask : asked) {
    if (pays && !is_payment(ask.operation)) {
      // Whichever answer comes first counts.
      const auto done = std::make_shared<OnResult>(std::move(ask.done));
      ask.done = [done](const OperationResult& result, const Attested& attested) {
        if (*done) std::exchange(*done, nullptr)(result, attested);
      };
      asked_with_payments_.push_back(
          {ask.operation, ask.done, [done, is_wanted = ask.is_wanted] { return *done && is_wanted(); }});
    }
    ask_handlers.push_back(std::move(ask.done));
  }

  auto on_answer = [this, handlers = std::move(ask_handlers), ids = std::move(ids),
                    session = session_.number(), sent = runtime_.now()](const Answer& answer) {
    note_ledger_time(answer);
    if (std::ranges::count(answer.result.operations, Outcome::fenced, &OperationResult::outcome) > 0)
      session_.on_ended(session);
    auto result = answer.result.operations.begin();
    for (const OnResult& handler : handlers) handler(*result++, answer.attested);
    tracer_.begin_answer(answer, sent, router_.answer_asked_at());
    for (const TransferId id : ids) on_transfer_result(id, *result++, answer.attested);
    tracer_.end_answer();
    if (!ids.empty()) is_paying_ = false;
  };
  if (is_passing) {
    router_.submit_passing(sign(std::move(operations)), std::move(on_answer));
  } else {
    router_.submit(sign(std::move(operations)), std::move(on_answer));
  }
  return true;
}

// Up to `most` that are within the window, leaving behind the start of a batch that would fit whole into the
// next request.
std::vector<TransferId> Gateway::take_unsent(std::size_t most) {
  // Each order names the payment before it, so one that overtook another would be fenced.
  if (!session_.is_open() || is_paying_) return {};
  const auto beyond_window = std::ranges::lower_bound(unsent_, floor() + limits::id_window);
  std::size_t count = std::min(most, static_cast<std::size_t>(beyond_window - unsent_.begin()));
  if (count < unsent_.size()) {
    const auto& cut = unsettled_.at(unsent_[count]).batch;
    const bool stays_whole = cut && cut->replies.size() <= limits::operations_per_request;
    while (stays_whole && count > 0 && unsettled_.at(unsent_[count - 1]).batch == cut) --count;
  }
  const auto end = unsent_.begin() + static_cast<std::ptrdiff_t>(count);
  std::vector<TransferId> ids(unsent_.begin(), end);
  unsent_.erase(unsent_.begin(), end);
  return ids;
}

Request Gateway::sign(std::vector<Operation> operations) {
  GatewayOrder order{.gateway = id_,
                     .key = key_.public_key(),
                     .floor = floor(),
                     .operations = std::move(operations),
                     .session = session_.number(),
                     .after = session_.last_origin()};
  order.nonce = draw_nonce(runtime_);
  // A process that is restored with its memory draws the same numbers again, and an old answer would fit.
  std::ranges::transform(encode(runtime_.now()), order.nonce, order.nonce.begin(), std::bit_xor<u8>());
  const Digest digest = digest_of(order);
  return GatewayRequest{std::move(order), cluster_.sign(key_, digest), tagger_.tags(digest)};
}

Time Gateway::poll() {
  tagger_.address(router_.members());
  deadlines_.expire_until(runtime_.now());
  session_.poll();
  // Their saves may never finish.
  while (!saving_.empty() && outbox_.damage()) {
    const auto batch = std::move(saving_.front());
    saving_.pop_front();
    tell(*batch);
  }
  WakeTime wake(runtime_.now());
  look_ups_.poll(wake);
  Time router_wake = router_.poll();
  const u64 requests_before = router_.counts().requests;
  send_orders();
  if (router_.counts().requests != requests_before) router_wake = router_.poll();
  wake.offer(held_until_);
  return std::min({wake.earliest(), router_wake, deadlines_.next()});
}

}  // namespace keelhold
