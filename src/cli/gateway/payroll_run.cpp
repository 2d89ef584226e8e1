#include "cli/gateway/payroll_run.hpp"

#include "cli/gateway_options.hpp"
#include "payroll/lasting_keys.hpp"

namespace keelhold::cli {
namespace {

// One at a time, reading a payroll back took four times as long as paying it.
constexpr std::size_t max_parallel_reads = 16;

}  // namespace

PayrollRun::PayrollRun(ActingGateway& acting, Files& key_files, BookId book, PayrollName name,
                       Duration timeout, Payroll& payroll)
    : acting_(acting),
      book_(book),
      name_(std::move(name)),
      timeout_(timeout),
      payroll_(payroll),
      payer_(acting.gateway.open_book(lasting_keys(book, name_.not_before(), acting.client.now()),
                                      &key_files)) {}

template <class Value>
std::optional<Value> PayrollRun::await(const Awaited<Value>& awaited) {
  const auto& answer = awaited.answer;
  payer_.repeat_while_reading_back([&] {
    return acting_.client.run_until(
        acting_.gateway, [&] { return answer->has_value(); }, acting_.client.now() + timeout_);
  });
  return std::move(*answer);
}

std::string PayrollRun::trouble() const {
  if (payer_.refusal() == PayStatus::wrong_book) return fmt::format("this member has no open book {}", book_);
  return explain(
      payer_.refusal() == PayStatus::not_admitted ? ReadError::not_admitted : ReadError::unavailable,
      acting_.gateway);
}

Expected<> PayrollRun::catch_up(const std::function<void()>& on_progress) {
  acting_.client.run_until(
      acting_.gateway, [&] { return payer_.refusal() != PayStatus::not_ready; },
      acting_.client.now() + timeout_);
  for (std::size_t count = 1;; count = std::min(2 * count, max_parallel_reads)) {
    const Expected<bool> has_all = read_batches(count);
    on_progress();
    if (has_all.value_or(false)) continue;
    payroll_.match();
    return has_all.map([](bool /*has_all*/) {});
  }
}

Expected<bool> PayrollRun::read_batches(std::size_t count) {
  std::vector<std::pair<KeyDigest, Awaited<ReadReply<RecordedCall>>>> reads(count);
  u64 index = payroll_.batches();
  for (auto& [key, awaited] : reads) {
    key = key_digest(acting_.client.trust().cluster().ledger_id(), book_, name_.key_of_batch(index++));
    payer_.find(std::bit_cast<std::array<KeyPrefix, 2>>(key).front(), never, awaited);
  }
  for (const auto& [key, awaited] : reads) {
    const auto call = await(awaited).value_or(tl::unexpected(ReadError::unavailable));
    if (!call && call.error() == ReadError::not_found) return false;
    if (!call) return failure("cannot learn what has been paid under this name: {}", trouble());
    if (call->key != key) {
      return failure("id {} of book {} imitates a key of this payroll: tell the operators", call->result.id,
                     book_);
    }
    payroll_.take_earlier(*call);
  }
  return true;
}

Expected<> PayrollRun::pay(const std::function<void()>& on_progress) {
  for (;; on_progress()) {
    PayRequest request{.key = name_.key_of_batch(payroll_.batches()), .operations = payroll_.begin_batch()};
    if (request.operations.empty()) return {};
    const PayStatus as_sent = payroll_.strays().empty() ? PayStatus::decided : PayStatus::discarded;
    const Awaited<PayAnswer> awaited;
    payer_.pay(std::move(request), never, awaited);
    const PayAnswer answer = await(awaited).value_or(PayAnswer{});
    KEELHOLD_ASSERT(answer.status != PayStatus::malformed);
    if (answer.status == PayStatus::no_right) {
      return failure(
          "the key of gateway {} lacks the right `pay`: run this again with one that has it, and the same "
          "--name",
          acting_.gateway.id());
    }
    if (!is_final(answer.status)) {
      return failure(
          "the outcome of a batch is unknown ({}): run this again with the same --name, and nothing is paid "
          "twice",
          answer.status == PayStatus::dated_ahead ? "the name's date is too far ahead of the ledger's"
                                                  : trouble());
    }
    if (answer.status == as_sent) {
      payroll_.finish_batch(answer.result, answer.is_replay);
      continue;
    }
    payroll_.abandon_batch();
    KEELHOLD_TRY(catch_up(on_progress));
  }
}

}  // namespace keelhold::cli
