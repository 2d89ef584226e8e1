#pragma once

// Signed requests that survivors hold outside any block. A lost block may have executed one. But it may as
// well have declined, voided, fenced or withdrawn it, and its sender then sent another in its place. Nothing
// on the disks tells these apart, so stragglers are listed for their senders to check, and not executed.

#include "disaster/remains.hpp"
#include "execution/state_machine.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {

// What the recovered journal lacks.
struct LeftOut {
  std::multimap<GatewayId, Transfer> transfers;  // each gateway's by rising id
  std::vector<OperatorOrder> orders;             // by rising serial
};

// A heading, and a row for each: kind,gateway,id,debit,credit,amount,reference. An order's id is its serial.
std::string to_csv(const LeftOut& left_out);

class Stragglers {
 public:
  // The batches up to `executed` are known to be in blocks.
  Stragglers(const Cluster& cluster, const Remains& remains, const std::optional<Chain>& executed);

  // Forgets the transfers that these journal entries record.
  void drop_recorded(ByteView entries);
  // Forgets the orders whose serials are below this one.
  void drop_spent(u64 next_serial);

  // Those whose key is their gateway's in `ledger`, or would be after one of the orders.
  std::multimap<GatewayId, Transfer> transfers(const Ledger& ledger) const;
  // By rising serial.
  std::vector<OperatorOrder> orders() const;

 private:
  struct Signed {
    PublicKey key{};
    Transfer transfer;

    bool operator==(const Signed&) const = default;
  };

  void add(const GatewayOrder& order);
  bool may_be_admitted(const Ledger& ledger, GatewayId gateway, const PublicKey& key) const;

  std::map<std::pair<GatewayId, TransferId>, std::vector<Signed>> transfers_;
  std::map<std::pair<u64, Digest>, OperatorOrder> orders_;
};

}  // namespace keelhold
