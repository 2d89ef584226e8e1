#pragma once

#include "base/runtime.hpp"
#include "history/stored_history.hpp"
#include "protocol/vault_report.hpp"

namespace keelhold {

// Whether a store works as a whole, from the calls that a vault makes anyway.
class StoreHealth {
 public:
  explicit StoreHealth(Runtime& runtime) : runtime_(runtime) {}

  StoreTrouble trouble() const { return is_unreadable_ ? StoreTrouble::unreadable : write_trouble_; }
  bool can_write() const { return write_trouble_ == StoreTrouble::none; }

  void on_read();
  // A failed read is not damage. True if the node has failed before, and other reads have worked since: then
  // it may lie on a bad sector, and deserves another copy.
  bool on_unreadable(const Flaw& flaw);
  void on_intact(NodeId node) { failed_after_.erase(node); }

  void on_written();
  void on_write_failed(StoreTrouble trouble, std::string_view cause);

 private:
  Runtime& runtime_;
  u64 reads_ = 0;
  bool is_unreadable_ = false;
  StoreTrouble write_trouble_ = StoreTrouble::none;
  std::map<NodeId, u64> failed_after_;  // so many reads that worked
};

}  // namespace keelhold
