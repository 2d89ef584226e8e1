#pragma once

#include "ledger/accounts.hpp"
#include "ledger/gateways.hpp"
#include "ledger/journal.hpp"
#include "protocol/snapshot.hpp"

namespace keelhold {

// Accounts, gateways and the journal: a pure function of the orders executed. Movable.
class Ledger {
 public:
  // The ledger of the genesis file's Opening. Gateway g has gateway_keys[g].
  static Ledger open(const Cluster& cluster, std::span<const PublicKey> gateway_keys);
  // The pages are untrusted input.
  static Expected<Ledger> restore(const Cluster& cluster, const Snapshot& pages);
  // Replaying `journal` must give the rest.
  Ledger(Accounts accounts, Gateways gateways, Journal journal, u64 next_serial = 1, u64 era = 0);

  // The order is authentic, and otherwise untrusted. One result for each operation.
  std::vector<OperationResult> execute(const GatewayOrder& order, Time time);
  // The next serial gets a verdict, `ok` or `invalid`, and an entry. A lower one, such as 0, gets
  // decided_earlier and a higher one too_early, each with the next serial as its value.
  OperationResult execute(const OperatorOrder& order, Time time);
  // Voids the ids below `floor` that have no verdict. For a gateway below gateway_count(), revoked or not.
  void raise_floor(GatewayId gateway, TransferId floor, Time time);
  // Starts to fetch from memory what executing the order will need first.
  void prefetch(const GatewayOrder& order) const;

  // Copies no page: a page is copied when it is next written.
  Snapshot snapshot();
  // Does this share, from 0 to 1, of the copying that would follow the next snapshot. It changes no result.
  void prepare_snapshot(double share);

  // The time at which to execute the order, if it would set the ledger's time in a block that the seats'
  // clocks date `agreed`.
  std::optional<Time> time_set_by(const OperatorOrder& order, Time agreed) const;
  u64 era() const { return era_; }

  u64 gateway_count() const { return gateways_.size(); }
  // Nothing if unknown or revoked.
  std::optional<AdmittedGateway> gateway(GatewayId gateway) const { return gateways_.find(gateway); }
  // For a gateway below gateway_count(), revoked or not.
  u64 read(GatewayId gateway, GatewayField field) const { return gateways_.read(gateway, field); }
  // The order's session has ended, or it does not follow its gateway's last payment. It then changes no id.
  bool is_fenced(const GatewayOrder& order) const;
  std::optional<InstitutionId> owner(AccountId account) const;

  const Accounts& accounts() const { return accounts_; }
  Journal& journal() { return journal_; }
  const Journal& journal() const { return journal_; }

 private:
  struct Sender {
    GatewayId gateway = 0;
    InstitutionId institution = 0;
    bool is_fenced = false;
  };

  void prefetch(const Operation& operation) const;

  OperationResult perform(const Transfer& transfer, Sender sender, Time time);
  OperationResult perform(const ReadAccount& read, Sender sender, Time time) const;
  OperationResult perform(const ReadNextId& read, Sender sender, Time time) const;
  OperationResult perform(const ReadGateway& read, Sender sender, Time time) const;
  OperationResult perform(const OpenSession& open, Sender sender, Time time);

  // Each carries the action out if it may, and completes its entry.
  void perform(const OpenAccounts& action, JournalEntry& entry);
  void perform(const FundAccount& action, JournalEntry& entry);
  void perform(const AdmitGateway& action, JournalEntry& entry);
  void perform(const RevokeGateway& action, JournalEntry& entry);
  void perform(const SetTime& action, JournalEntry& entry);

  // For whatever writes no entry.
  OperationResult reply(Outcome outcome, u64 value = 0) const { return {outcome, journal_.size(), value}; }

  Accounts accounts_;
  Gateways gateways_;
  Journal journal_;
  u64 next_serial_;
  u64 era_;
};

}  // namespace keelhold
