#pragma once

#include "client/core/gateway.hpp"
#include "sim/record.hpp"
#include "sim/stage.hpp"

namespace keelhold::sim {

// Connects `logic`, which outlives the connection, to a door.
DoorId dial_door(FakeNode& node, const Address& address, const PublicKey& own_key, DoorLogic& logic);

// A credit union's machine: the real Gateway, its outbox, and a caller that writes down all it is told.
class Member final : DoorLinks, Outbox {
 public:
  Member(Stage& stage, Record& record, GatewayId id, Duration skew);

  void boot();
  // Only the outbox is left.
  void crash();
  // From true time. If the clock is set far back, the gateway ends and is started again.
  void set_clock(Duration skew);
  Duration skew() const { return skew_; }

  // Each does nothing while the gateway is down.
  void pay(std::span<const Payment> payments, Duration patience = forever);
  void ask_again(const Transfer& transfer);
  void look_up(TransferId id);
  void read(AccountId account, u32 statement_lines = 0);

  // The gateway has started, and all that was asked of it by then has its last word.
  bool is_answered(Time asked_by) const;

  bool is_saving() const { return running_ && !running_->saves.empty(); }

  GatewayId id() const { return id_; }
  Site site() const { return first_outside_site + id_ * sites_per_seat; }
  const std::vector<Transfer>& transfers() const { return transfers_; }
  // Each is null while the gateway is down.
  Gateway* gateway() { return running_ ? &running_->gateway : nullptr; }
  FakeRuntime* runtime() { return running_ ? &running_->runtime : nullptr; }

 private:
  static constexpr Duration forever = 1000h;

  struct Running {
    explicit Running(Member& member);

    FakeRuntime runtime;
    FakeNode node;
    Trust trust;
    Gateway gateway;
    std::deque<Time> saves;         // when each that is under way began
    std::multiset<Time> questions;  // when each open one was asked
  };

  DoorId dial(const Address& address) override;
  void send(DoorId door, const ToDoor& message) override { running_->node.send_to_door(door, message); }
  void close(DoorId door) override { running_->node.hang_up(door); }

  OutboxContents recover() override;
  void save(std::span<const Transfer> transfers, std::function<void()> saved) override;
  void save_state(const OutboxState& state, std::function<void()> saved) override;
  void forget(TransferId id) override;
  void has_saved(TransferId id, Origin origin, std::function<void(Expected<bool>)> done) override;

  void keep(const Transfer& transfer);
  void note_reply(const TransferReply& reply);
  void note_last_word(const TransferReply& reply);
  void note_read(AccountId account, u32 statement_lines, Time began, const AccountReply& reply);
  Gateway::OnTransfer open_question();

  Stage& stage_;
  Record& record_;
  GatewayId id_;
  Duration skew_;
  std::map<TransferId, Transfer> outbox_;
  OutboxState state_;
  std::vector<Transfer> transfers_;     // all that were ever saved
  std::map<TransferId, Time> awaited_;  // since when
  std::unique_ptr<Running> running_;
};

}  // namespace keelhold::sim
