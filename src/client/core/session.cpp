#include "client/core/session.hpp"

namespace keelhold {
namespace {

constexpr auto field_count = static_cast<u8>(highest(GatewayField{})) + 1;

u64 nonzero_random(Runtime& runtime) {
  return std::max<u64>(runtime.random(), 1);
}

}  // namespace

GatewaySession::GatewaySession(const Digest& cluster, GatewayId gateway, const PublicKey& key,
                               Runtime& runtime, Outbox& outbox)
    : cluster_(cluster),
      gateway_(gateway),
      key_(key),
      runtime_(runtime),
      outbox_(outbox),
      number_(outbox.is_durable() ? ended_session : no_session) {}

void GatewaySession::start(OutboxState state) {
  state_ = std::move(state);
  if (outbox_.is_durable()) origin_ = nonzero_random(runtime_);
  has_question_ = true;
}

void GatewaySession::on_ended(SessionNumber number) {
  if (number != number_ || !is_open()) return;
  runtime_.warn("the session of gateway {} has ended: it was admitted anew, or another process has its key",
                gateway_);
  number_ = ended_session;
  wanted_.reset();
  has_question_ = true;
}

std::optional<std::vector<Operation>> GatewaySession::take_question() {
  if (!std::exchange(has_question_, false)) return std::nullopt;
  std::vector<Operation> operations{ReadNextId{}};
  if (!outbox_.is_durable()) return operations;
  if (wanted_) operations.emplace_back(OpenSession{*wanted_, token_});
  for (u8 field = 0; field < field_count; ++field) operations.emplace_back(ReadGateway{GatewayField{field}});
  return operations;
}

void GatewaySession::on_answer(std::span<const OperationResult> results, TransferId next_id,
                               std::function<void()> done) {
  if (!outbox_.is_durable() || outbox_.damage()) return done();
  const auto read = [&](GatewayField field) {
    return results.last(field_count)[static_cast<u8>(field)].value;
  };
  const OutboxState::Run last_paid{read(GatewayField::last_origin), read(GatewayField::kept_below)};
  if (!state_.covers(last_paid)) {
    refuse_as_behind(last_paid.end);
    return done();
  }
  if (!wanted_ || read(GatewayField::session_token) != token_) {
    wanted_ = read(GatewayField::session) + 1;
    token_ = nonzero_random(runtime_);
    return ask_again();
  }
  // What waits may be a thief's, or after `recover` something that the member has paid in another way.
  if (state_.cluster != cluster_ || state_.key != key_ ||
      state_.admissions != read(GatewayField::admissions)) {
    state_.cluster = cluster_;
    state_.key = key_;
    state_.admissions = read(GatewayField::admissions);
    state_.held_below = next_id;
  }
  outbox_.save_state(state_, [this, done = std::move(done)] {
    number_ = *wanted_;
    done();
  });
}

void GatewaySession::refuse_as_behind(TransferId kept_below) {
  refusal_ = Error{fmt::format(
      "the ledger has payments of gateway {0}, up to id {1}, that this outbox lacks, so a retry could pay "
      "again. Either another process runs as gateway {0}, or the outbox was lost or restored. {2}",
      gateway_, kept_below - 1, without_a_good_outbox)};
}

}  // namespace keelhold
