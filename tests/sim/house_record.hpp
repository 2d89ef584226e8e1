#pragma once

// What the clearing house was told of its stop orders and windows, and the check of that against the journal.

#include "admin/operator_desk.hpp"

namespace keelhold::sim {

// `size_before` is that of the journal that honest replicas had attested when the command began.
struct SeenStop {
  StopAction action;
  u64 size_before = 0;
  OperatorResult result;
  Delegation under;
};

struct SeenClosing {
  WindowNumber window = 0;
  u64 size_before = 0;
  std::optional<OperatorResult> result;  // none if the outcome is unknown
};

struct SeenWindow {
  WindowNumber window = 0;
  u64 size_before = 0;
  Position position = 0;
  std::optional<WindowStatement> statement;
};

struct HouseRecord {
  std::vector<StopAction> signed_stops;
  std::vector<SeenStop> stops;
  std::vector<SeenClosing> closings;
  std::vector<SeenWindow> windows;
};

Expected<> check_house_record(const Opening& opening, const HouseRecord& record,
                              std::span<const Entry> journal);

}  // namespace keelhold::sim
