#include "sim/member.hpp"

namespace keelhold::sim {

Member::Running::Running(Member& member)
    : runtime(member.stage_.scheduler,
              member.stage_.runtime_options(fmt::format("gateway {}", member.id_), member.skew_)),
      node(member.stage_.network, runtime, member.site()),
      trust(member.stage_.cluster()),
      gateway(member.id_, TestCluster::gateway_key(member.id_), trust, runtime, member, member) {}

Member::Member(Stage& stage, Record& record, GatewayId id, Duration skew)
    : stage_(stage), record_(record), id_(id), skew_(skew) {}

void Member::boot() {
  if (running_) return;
  running_ = std::make_unique<Running>(*this);
  running_->gateway.start(
      never, [](const auto& /*header*/) {}, [this](const TransferReply& reply) { note_last_word(reply); });
  running_->runtime.drive([this] { return running_->gateway.poll(); });
}

void Member::crash() {
  running_.reset();
}

void Member::set_clock(Duration skew) {
  skew_ = skew;
  if (!running_ || runtime()->set_clock(skew)) return;
  crash();
  boot();
}

void Member::pay(std::span<const Payment> payments, Duration patience) {
  if (!running_ || !gateway()->is_started()) return;
  const auto done = [this](std::span<const TransferReply> replies) {
    for (const TransferReply& reply : replies) note_last_word(reply);
  };
  KEELHOLD_ASSERT(gateway()->transfer(payments, runtime()->now() + patience, done).has_value());
  runtime()->wake();
}

void Member::ask_again(const Transfer& transfer) {
  if (!running_ || !gateway()->is_started()) return;
  // Other contents are not entered as sent, because they must never reach the journal.
  KEELHOLD_ASSERT(gateway()->ask_again(transfer, never, open_question()).has_value());
}

void Member::look_up(TransferId id) {
  if (!running_ || !gateway()->is_started()) return;
  KEELHOLD_ASSERT(gateway()->look_up(id, never, open_question()).has_value());
}

void Member::read(AccountId account, u32 statement_lines) {
  if (!running_) return;
  const auto question = running_->questions.insert(stage_.now());
  const auto done = [=, this](const std::optional<AccountReply>& reply) {
    note_read(account, statement_lines, *question, reply.value());
    running_->questions.erase(question);
  };
  KEELHOLD_ASSERT(gateway()->statement(account, statement_lines, never, done).has_value());
  runtime()->wake();
}

bool Member::is_answered(Time asked_by) const {
  return running_ && running_->gateway.is_started() &&
         (running_->questions.empty() || *running_->questions.begin() > asked_by) &&
         (running_->saves.empty() || running_->saves.front() > asked_by) &&
         (awaited_.empty() || awaited_.begin()->second > asked_by);
}

DoorId dial_door(FakeNode& node, const Address& address, const PublicKey& own_key, DoorLogic& logic) {
  const auto door = std::make_shared<DoorId>();
  return *door = node.dial(
             address, own_key,
             {.on_up = [door, &logic](const PublicKey& key) { logic.on_door_up(*door, key); },
              .on_message = [door,
                             &logic](FromDoor message) { logic.on_door_message(*door, std::move(message)); },
              .on_down = [door, &logic] { logic.on_door_down(*door); }});
}

DoorId Member::dial(const Address& address) {
  return dial_door(running_->node, address, TestCluster::gateway_key(id_).public_key(), *gateway());
}

OutboxContents Member::recover() {
  OutboxContents contents{.next_id = transfers_.empty() ? 1 : transfers_.back().id + 1, .state = state_};
  for (const auto& [id, transfer] : outbox_) contents.transfers.push_back(transfer);
  return contents;
}

void Member::save(std::span<const Transfer> transfers, std::function<void()> saved) {
  const auto write = [this, copy = std::vector(transfers.begin(), transfers.end())] {
    for (const Transfer& transfer : copy) keep(transfer);
  };
  running_->saves.push_back(stage_.now());
  runtime()->submit(Queue::log, write, [this, saved = std::move(saved)] {
    running_->saves.pop_front();
    saved();
  });
}

void Member::save_state(const OutboxState& state, std::function<void()> saved) {
  runtime()->submit(Queue::log, [this, state] { state_ = state; }, std::move(saved));
}

void Member::forget(TransferId id) {
  // The rest come back after a crash.
  if (stage_.random().percent(90)) outbox_.erase(id);
}

void Member::has_saved(TransferId id, Origin origin, std::function<void(Expected<bool>)> done) {
  const auto found = std::ranges::lower_bound(transfers_, id, {}, &Transfer::id);
  done(found != transfers_.end() && found->id == id && found->origin == origin);
}

void Member::keep(const Transfer& transfer) {
  if (!transfers_.empty() && transfer.id <= transfers_.back().id) {
    stage_.fail("gateway {} gave out id {} again", id_, transfer.id);
  }
  outbox_[transfer.id] = transfer;
  transfers_.push_back(transfer);
  awaited_[transfer.id] = running_->saves.front();
  record_.sent[{id_, transfer.id}] = {transfer, stage_.now()};
}

void Member::note_reply(const TransferReply& reply) {
  if (reply.fate == Fate::decided) {
    record_.verdicts.push_back({id_, reply.transfer, stage_.now(), reply.outcome, reply.position});
  } else if (reply.fate == Fate::id_conflict) {
    record_.conflicts.push_back({id_, reply.transfer, reply.position});
  } else {
    stage_.fail("id {} of gateway {} came to nothing", reply.transfer.id, id_);
  }
}

void Member::note_last_word(const TransferReply& reply) {
  if (reply.fate == Fate::unknown) return stage_.count("deadlines passed");
  if (reply.fate == Fate::id_conflict) stage_.fail("gateway {} lost id {}", id_, reply.transfer.id);
  note_reply(reply);
  stage_.count("verdicts", awaited_.erase(reply.transfer.id));
}

void Member::note_read(AccountId account, u32 statement_lines, Time began, const AccountReply& reply) {
  SeenRead read{id_,           account,        {began, stage_.now()}, reply.outcome, reply.position,
                reply.balance, statement_lines};
  for (const StatementLine& line : reply.lines) read.statement.emplace_back(line.position, line.entry);
  stage_.count(read.statement.empty() ? "balances" : "statements");
  record_.reads.push_back(std::move(read));
}

Gateway::OnTransfer Member::open_question() {
  runtime()->wake();
  return [this, question = running_->questions.insert(stage_.now())](const TransferReply& reply) {
    stage_.count("old verdicts");
    note_reply(reply);
    running_->questions.erase(question);
  };
}

}  // namespace keelhold::sim
