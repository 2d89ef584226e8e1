#pragma once

// Makes a node whole from several stores that are at hand, for an operator's command. Any may be damaged or
// forged.

#include "history/stored_history.hpp"

namespace keelhold {

struct StoreAtHand {
  Seat seat = 0;
  StoredHistory* history = nullptr;
  std::function<void(const Flaw&)> on_flaw = [](const Flaw& /*flaw*/) {};
};

// Of its chunks, or its children.
std::optional<std::vector<Digest>> gather_roots(const TreeNode& node, std::span<const StoreAtHand> stores);
std::optional<Bytes> gather_entries(const TreeNode& segment, std::span<const StoreAtHand> stores);

}  // namespace keelhold
