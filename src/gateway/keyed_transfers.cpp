#include "gateway/keyed_transfers.hpp"

#include <ranges>

namespace keelhold {
namespace {

bool is_same(const Payment& payment, const Transfer& transfer) {
  return Transfer{transfer.id,    payment.debit,     payment.credit,
                  payment.amount, payment.reference, transfer.origin} == transfer;
}

bool has_last_word(const TransferReply& reply) {
  return reply.fate != Fate::unknown && reply.fate != Fate::unused;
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
  // When the key is on disk, or else when the call is answered, as after a commit that met damage.
  const auto end_once = [this, key, has_ended = std::make_shared<bool>()] {
    if (!std::exchange(*has_ended, true)) end_turn(key);
  };
  const auto taken = outbox_.save_under(key, gateway_.ledger_time(), [&]() -> Expected<> {
    if (gateway_.unsettled() >= most_unsettled)
      return failure("{} transfers are waiting", gateway_.unsettled());
    return gateway_.transfer(
        call.payments, call.deadline,
        [end_once, done = call.done](auto replies) {
          end_once();
          done(Replies{{replies.begin(), replies.end()}});
        },
        [end_once](TransferId /*first*/) { end_once(); }, key);
  });
  if (taken) return;
  end_turn(key);
  call.done(tl::unexpected(why_refused(taken.error())));
}

Problem KeyedTransfers::why_refused(const Error& error) const {
  if (const auto refused = gateway_.refusal())
    return {problems::outbox_unsafe, fmt::format("This attempt sent nothing, but an earlier one may have "
                                                 "paid, so keep the key. It was refused since {}.",
                                                 refused->message)};
  return {
      problems::unavailable,
      fmt::format(
          "This attempt sent nothing, since {} ({}). An earlier one may have paid: retry with the same key.",
          error.message, gateway_.trouble())};
}

bool KeyedTransfers::is_held(TransferName name) const {
  const auto held = gateway_.held().find(name.id);
  return held != gateway_.held().end() && held->second.origin == name.origin;
}

Gateway::OnTransfer KeyedTransfers::checking_discard(const TransferReply& unknown, Time deadline,
                                                     Gateway::OnTransfer done) {
  return [=, this](const TransferReply& reply) {
    if (!is_discard(reply)) return done(reply);
    // An outbox that is behind may lack the earlier ids, whether or not it has noticed.
    if (gateway_.refusal() || reply.transfer.id >= gateway_.next_id()) return done(unknown);
    gateway_.find_earlier_verdict(reply.transfer.id, deadline, [=](const auto& earlier) {
      done(earlier ? earlier->value_or(reply) : unknown);
    });
  };
}

void KeyedTransfers::look_up(TransferName name, Time deadline, Gateway::OnTransfer done) {
  const TransferReply unknown{{.id = name.id, .origin = name.origin}};
  done = checking_discard(unknown, deadline, std::move(done));
  const auto take = [=, this](const TransferReply& entry) {
    if (name.origin == 0 || (entry.fate == Fate::decided && entry.transfer.origin == name.origin))
      return done(entry);
    if (!has_last_word(entry)) return done(unknown);
    if (is_held(name)) return done({gateway_.held().at(name.id), Fate::held});
    outbox_.find(held_key(name.id), [=, this](const Expected<std::vector<Transfer>>& released) {
      // Never `void`, which would tell the caller to pay again: another copy of the outbox may release it.
      if (!released || released->empty() || released->front().origin != name.origin) return done(unknown);
      follow_release(released->front(), deadline, done);
    });
  };
  if (!gateway_.look_up(name.id, deadline, take)) done(unknown);
}

void KeyedTransfers::ask_again(TransferName name, const Payment& payment, Time deadline,
                               Gateway::OnTransfer done) {
  const Transfer asked{name.id,        payment.debit,     payment.credit,
                       payment.amount, payment.reference, name.origin};
  if (name.origin != 0) {
    return look_up(name, deadline, [=](const TransferReply& reply) {
      Payment meant = payment;
      if (is_discard(reply)) meant.amount = 0;
      done(reply.fate != Fate::decided || is_same(meant, reply.transfer) ? reply : reply_to(asked, reply));
    });
  }
  done = checking_discard({asked}, deadline, std::move(done));
  const auto take = [=, this](const TransferReply& reply) {
    if (reply.fate != Fate::void_id && reply.fate != Fate::id_conflict) return done(reply);
    outbox_.find_with({name.id}, [=, this](const Expected<std::vector<std::vector<Transfer>>>& keys) {
      if (!keys) return done({asked});
      for (const Transfer& saved : *keys | std::views::join) {
        if (saved.id != name.id) continue;
        if (is_same(payment, saved)) return follow_release(saved, deadline, done);
        if (reply.fate != Fate::void_id) continue;
        // The caller may mean this one, and have left out its reference.
        return follow_release(saved, deadline, [=](const TransferReply& other) {
          done(other.fate == Fate::decided ? reply_to(asked, other) : other);
        });
      }
      done(reply);
    });
  };
  if (!gateway_.ask_again(asked, deadline, take)) done({asked});
}

void KeyedTransfers::follow(const Transfer& asked, Time deadline, Gateway::OnTransfer done) {
  if (is_held({asked.id, asked.origin})) return done({asked, Fate::held});
  const auto take = [=, this](const TransferReply& entry) {
    if (!has_last_word(entry)) return done({asked});
    if (entry.fate == Fate::decided && entry.transfer == asked) return done(entry);
    follow_release(asked, deadline, done);
  };
  // An earlier life may have sent it, so whatever stands in the way, the outcome is unknown.
  if (!gateway_.look_up(asked.id, deadline, take)) done({asked});
}

void KeyedTransfers::follow_release(const Transfer& asked, Time deadline, Gateway::OnTransfer done) {
  outbox_.find(release_key(asked.id), [=, this](const Expected<std::vector<Transfer>>& release) {
    if (!release) return done({asked});
    if (!release->empty()) return follow(release->front(), deadline, done);
    gateway_.hold_again(asked, deadline, done);
  });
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
    follow(saved[index], call.deadline, [gathered, index](const TransferReply& reply) {
      gathered->replies.transfers[index] = reply;
      if (--gathered->missing == 0) gathered->done(std::move(gathered->replies));
    });
  }
}

}  // namespace keelhold
