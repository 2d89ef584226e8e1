#include "api/keyed_transfers.hpp"

namespace keelhold {
namespace {

bool is_same(const Payment& payment, const Transfer& transfer) {
  return Transfer{transfer.id,    payment.debit,     payment.credit,
                  payment.amount, payment.reference, transfer.origin} == transfer;
}

}  // namespace

void KeyedTransfers::submit(KeyedPayments keyed, Time deadline, Done done) {
  std::deque<Call>& calls = turns_[keyed.key];
  calls.push_back({std::move(keyed.payments), deadline, std::move(done)});
  if (calls.size() == 1) start_turn(keyed.key);
}

void KeyedTransfers::start_turn(const std::string& key) {
  outbox_.find(key, [this, key](const Expected<std::vector<Transfer>>& saved) {
    const Call call = std::move(turns_.at(key).front());
    if (saved && saved->empty()) return pay(key, call);
    end_turn(key);
    if (!saved) return call.done(tl::unexpected(why_refused(saved.error())));
    retry(*saved, call);
  });
}

void KeyedTransfers::end_turn(const std::string& key) {
  std::deque<Call>& calls = turns_.at(key);
  calls.pop_front();
  if (calls.empty()) {
    turns_.erase(key);
  } else {
    start_turn(key);
  }
}

void KeyedTransfers::pay(const std::string& key, const Call& call) {
  const auto taken = outbox_.save_under(key, gateway_.ledger_time(), [&]() -> Expected<> {
    if (gateway_.unsettled() >= most_unsettled)
      return failure("{} transfers are waiting", gateway_.unsettled());
    return gateway_.transfer(
        call.payments, call.deadline,
        [done = call.done](auto replies) { done(Replies{{replies.begin(), replies.end()}}); },
        [this, key](TransferId /*first*/) { end_turn(key); });
  });
  if (taken) return;
  end_turn(key);
  call.done(tl::unexpected(why_refused(taken.error())));
}

Problem KeyedTransfers::why_refused(const Error& error) const {
  if (const auto refused = gateway_.refusal())
    return {problems::outbox_unsafe, fmt::format("Nothing was sent, since {}.", refused->message)};
  return {problems::unavailable, fmt::format("Nothing was sent, since {} ({}). Retry with the same key.",
                                             error.message, gateway_.trouble())};
}

void KeyedTransfers::look_up(TransferId id, Origin origin, Time deadline, Gateway::OnTransfer done) {
  outbox_.find(held_key(id), [=, this](const Expected<std::vector<Transfer>>& held) {
    if (!held) return done({{.id = id}});
    const auto is_meant = [origin](const Transfer& transfer) {
      return origin == 0 || transfer.origin == origin;
    };
    if (!held->empty() && is_meant(held->front())) return follow(id, held->front(), deadline, done);
    follow(id, std::nullopt, deadline, [=, this](const TransferReply& reply) {
      if (is_meant(reply.transfer)) return done(reply);
      const bool is_sure = reply.fate != Fate::unknown && !gateway_.refusal();
      done({{.id = id, .origin = origin}, is_sure ? Fate::discarded : Fate::unknown});
    });
  });
}

void KeyedTransfers::ask_again(TransferId id, Origin origin, const Payment& payment, Time deadline,
                               std::function<void(Expected<TransferReply>)> done) {
  const Transfer asked{id, payment.debit, payment.credit, payment.amount, payment.reference, origin};
  if (origin != 0) {
    return look_up(id, origin, deadline, [=](const TransferReply& reply) {
      const bool is_ours = reply.fate == Fate::decided && is_same(payment, reply.transfer);
      done(is_ours ? reply : reply_to(asked, reply));
    });
  }
  outbox_.find(held_key(id), [=, this](const Expected<std::vector<Transfer>>& held) {
    if (!held) return done(TransferReply{asked});
    if (!held->empty() && is_same(payment, held->front())) return follow(id, held->front(), deadline, done);
    const auto taken = gateway_.ask_again(asked, deadline, [=, this](const TransferReply& reply) {
      const bool may_lack_release = reply.fate != Fate::decided && gateway_.refusal();
      done(may_lack_release ? TransferReply{asked} : reply);
    });
    if (!taken) done(tl::unexpected(taken.error()));
  });
}

void KeyedTransfers::follow(TransferId id, const std::optional<Transfer>& asked, Time deadline,
                            Gateway::OnTransfer done) {
  const TransferReply unknown{asked.value_or(Transfer{.id = id})};
  const auto take = [=, this](const TransferReply& last_word) {
    const TransferReply reply = asked ? reply_to(*asked, last_word) : last_word;
    if (reply.fate != Fate::void_id && reply.fate != Fate::id_conflict) return done(reply);
    // An outbox that lacks payments may lack the release too.
    if (gateway_.refusal()) return done(unknown);
    outbox_.find(release_key(id), [=, this](const Expected<std::vector<Transfer>>& released) {
      if (!released) return done(unknown);
      if (!released->empty()) return follow(released->front().id, released->front(), deadline, done);
      // Never `void`, which would tell the caller to pay again: another copy of the outbox may pay it, and
      // the record of a release may have been lost.
      done({unknown.transfer, Fate::discarded});
    });
  };
  // An earlier life may have sent it, so whatever stands in the way, the outcome is unknown.
  if (!gateway_.look_up(id, deadline, take)) done(unknown);
}

Expected<> KeyedTransfers::release(TransferId id, Time deadline, Gateway::OnTransfers done) {
  note_held(id);
  return outbox_.save_for_ever_under(release_key(id),
                                     [&] { return gateway_.release(id, deadline, std::move(done)); });
}

Expected<> KeyedTransfers::discard(TransferId id) {
  note_held(id);
  return gateway_.discard(id);
}

void KeyedTransfers::note_held(TransferId id) {
  const auto held = gateway_.held().find(id);
  if (held != gateway_.held().end()) outbox_.note(held_key(id), held->second);
}

void KeyedTransfers::retry(const std::vector<Transfer>& saved, const Call& call) {
  if (!std::ranges::equal(call.payments, saved, is_same)) {
    return call.done(
        problem(problems::key_reused,
                fmt::format("Use a new key for a new payment. This one stands for {} from id {} on.",
                            saved.size() == 1 ? "another transfer" : "another batch", saved.front().id)));
  }
  struct Gathered {
    Replies replies;
    std::size_t missing = 0;
    Done done;
  };
  const auto gathered = std::make_shared<Gathered>(
      Gathered{{std::vector<TransferReply>(saved.size()), true}, saved.size(), call.done});
  for (std::size_t index = 0; index < saved.size(); ++index) {
    follow(saved[index].id, saved[index], call.deadline, [gathered, index](const TransferReply& reply) {
      gathered->replies.transfers[index] = reply;
      if (--gathered->missing == 0) gathered->done(std::move(gathered->replies));
    });
  }
}

}  // namespace keelhold
