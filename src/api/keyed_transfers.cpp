#include "api/keyed_transfers.hpp"

namespace keelhold {
namespace {

bool is_same(const Payment& payment, const Transfer& transfer) {
  return Transfer{transfer.id, payment.debit, payment.credit, payment.amount, payment.reference} == transfer;
}

}  // namespace

void KeyedTransfers::submit(KeyedPayments keyed, Time deadline, Done done) {
  std::deque<Call>& calls = turns_[keyed.key];
  calls.push_back({std::move(keyed.payments), deadline, std::move(done)});
  if (calls.size() == 1) start_turn(keyed.key);
}

void KeyedTransfers::start_turn(const std::string& key) {
  outbox_.find(key, [this, key](const std::vector<Transfer>& saved) {
    const Call call = std::move(turns_.at(key).front());
    if (saved.empty()) return pay(key, call);
    end_turn(key);
    retry(saved, call);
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
  call.done(
      problem(problems::unavailable, fmt::format("Nothing was sent, since {} ({}). Retry with the same key.",
                                                 taken.error().message, gateway_.courier().trouble())));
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
    const auto take = [gathered, index, asked = saved[index]](const TransferReply& last_word) {
      gathered->replies.transfers[index] = reply_to(asked, last_word);
      if (--gathered->missing == 0) gathered->done(std::move(gathered->replies));
    };
    // An earlier life may have sent it, so whatever stands in the way, the outcome is unknown.
    if (!gateway_.look_up(saved[index].id, call.deadline, take)) take({.fate = Fate::unknown});
  }
}

}  // namespace keelhold
