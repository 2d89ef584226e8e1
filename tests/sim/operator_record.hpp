#pragma once

// What operators and auditors were told, and the check of that against the journal.

#include "admin/operator_desk.hpp"
#include "cluster/motion.hpp"

namespace keelhold::sim {

struct SeenOrder {
  NumberedMotion order;
  u64 size_before = 0;  // of the journal that honest replicas had attested when the command began
  u64 size_after = 0;   // and when it ended
  OrderOutcome outcome;
  Delegation under;
};

// An audit that was clean.
struct SeenAudit {
  u64 size_before = 0;
  std::vector<Entry> entries;
};

struct SignedOrder {
  NumberedMotion order;
  u64 journal_size = 0;  // when it was signed
  Delegation under;
};

struct OperatorRecord {
  std::vector<SignedOrder> signed_orders;
  std::vector<Delegation> signed_delegations;
  std::vector<SeenOrder> orders;
  std::vector<SeenAudit> audits;
};

Expected<> check_operator_record(const OperatorRecord& record, std::span<const Entry> journal);

}  // namespace keelhold::sim
