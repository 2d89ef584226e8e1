#pragma once

#include <set>

#include "base/runtime.hpp"
#include "history/stored_history.hpp"
#include "protocol/vault_report.hpp"

namespace keelhold {

// Whether a store works as a whole, from the calls that a vault makes anyway.
class StoreHealth {
 public:
  explicit StoreHealth(Runtime& runtime) : runtime_(runtime) {}

  StoreTrouble trouble() const;
  bool can_write() const { return write_trouble_ == StoreTrouble::none && !awaits_sync_; }

  void on_read();
  // A failed read is not damage. True if the node has failed before, and other reads have worked since: then
  // it may lie on a bad sector, and deserves another copy.
  bool on_unreadable(const Flaw& flaw);
  void on_intact(NodeId node) { failed_after_.erase(node); }

  // Offers that hang would never say that they have failed, so poll() does.
  void on_offer_begun();
  void on_offer_ended();
  void poll();

  void on_written(NodeId node);
  void on_write_failed(StoreTrouble trouble, std::string_view cause);
  // A sync that works ends only the trouble that a sync began.
  void on_sync(const WriteResult& result);
  bool awaits_sync() const { return awaits_sync_; }
  // The store is in trouble until it has this node, whatever else it takes meanwhile.
  void on_unwritable(NodeId node);
  void on_complete(const std::function<bool(NodeId)>& is_within) { std::erase_if(unwritable_, is_within); }

 private:
  Runtime& runtime_;
  u64 reads_ = 0;
  std::size_t open_offers_ = 0;
  Duration offers_waited_{};  // since one last ended, without the vault's own pauses
  Time last_poll_;
  bool is_unreadable_ = false;
  bool awaits_sync_ = false;
  StoreTrouble write_trouble_ = StoreTrouble::none;
  std::set<NodeId> unwritable_;
  std::map<NodeId, u64> failed_after_;  // so many reads that worked
};

}  // namespace keelhold
