#include "client/core/session.hpp"

#include <bit>

namespace keelhold {
namespace {

constexpr auto field_count = static_cast<u8>(highest(GatewayField{})) + 1;

struct OriginLink {
  static constexpr std::string_view domain = "keelhold/origin";

  Digest before{};
  u64 token = 0;  // the session's, which doubles the bits that a stranger would have to guess
  Transfer transfer;
  Bytes purpose;
  Time time;  // tells two copies' equal payments apart if they have no keys
};

u64 field_of(std::span<const u64> record, GatewayField field) {
  return record[static_cast<u8>(field)];
}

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
  if (outbox_.is_durable()) chain_ = sha256({encode(runtime_.random())});
  has_question_ = true;
}

Origin GatewaySession::next_origin(const Transfer& transfer, ByteView purpose) {
  if (!outbox_.is_durable()) return 0;
  chain_ = digest_of(OriginLink{chain_, token_, transfer, {purpose.begin(), purpose.end()}, runtime_.now()});
  return std::max<Origin>(std::bit_cast<std::array<u64, 4>>(chain_)[0], 1);
}

void GatewaySession::on_decided(const Transfer& transfer) {
  if (transfer.id < kept_below_) return;
  kept_below_ = transfer.id + 1;
  last_origin_ = transfer.origin;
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

void GatewaySession::on_answer(std::span<const OperationResult> results, TransferId next_id, TransferId cut,
                               std::function<void()> done) {
  if (!outbox_.is_durable() || outbox_.damage()) return done();
  Record record{};
  std::ranges::transform(results.last(field_count), record.begin(), &OperationResult::value);
  const TransferId kept_below = field_of(record, GatewayField::kept_below);
  if (kept_below == 0) return on_checked(record, next_id, cut, std::move(done));
  auto on_found = [=, this, done = std::move(done)](const Expected<bool>& has_saved) {
    if (outbox_.damage()) return done();
    if (!has_saved) return ask_again();
    if (*has_saved) return on_checked(record, next_id, cut, done);
    refuse_as_behind(kept_below);
    done();
  };
  outbox_.has_saved(kept_below - 1, field_of(record, GatewayField::last_origin), std::move(on_found));
}

void GatewaySession::on_checked(const Record& record, TransferId next_id, TransferId cut,
                                std::function<void()> done) {
  const auto read = [&](GatewayField field) { return field_of(record, field); };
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
  kept_below_ = read(GatewayField::kept_below);
  last_origin_ = read(GatewayField::last_origin);
  // Another program has made it void, so it will be held. The rest of its batch must not go first.
  if (cut != 0 && cut >= std::max(kept_below_, state_.held_below)) state_.held_below = next_id;
  on_state_saved_ = std::move(done);
  outbox_.save_state(state_, [this] {
    if (!on_state_saved_) return;
    number_ = *wanted_;
    std::exchange(on_state_saved_, nullptr)();
  });
}

void GatewaySession::poll() {
  if (on_state_saved_ && outbox_.damage()) std::exchange(on_state_saved_, nullptr)();
}

void GatewaySession::refuse_as_behind(TransferId kept_below) {
  refusal_ = Error{fmt::format(
      "the ledger has payments of gateway {0}, up to id {1}, that this outbox lacks, so a retry could pay "
      "again. Either another process runs as gateway {0}, or the outbox was lost or restored. {2}",
      gateway_, kept_below - 1, without_a_good_outbox)};
}

}  // namespace keelhold
