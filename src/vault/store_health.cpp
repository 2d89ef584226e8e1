#include "vault/store_health.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_failures_kept = 1024;
constexpr Duration offer_timeout = 10s;
constexpr Duration own_pause = 1s;

}  // namespace

StoreTrouble StoreHealth::trouble() const {
  if (is_unreadable_) return StoreTrouble::unreadable;
  if (write_trouble_ != StoreTrouble::none) return write_trouble_;
  return awaits_sync_ || !unwritable_.empty() ? StoreTrouble::unwritable : StoreTrouble::none;
}

void StoreHealth::on_read() {
  ++reads_;
  is_unreadable_ = false;
}

bool StoreHealth::on_unreadable(const Flaw& flaw) {
  if (failed_after_.size() >= max_failures_kept) failed_after_.clear();
  const auto [earlier, is_first] = failed_after_.try_emplace(flaw.node, reads_);
  if (earlier->second != reads_) {
    failed_after_.erase(earlier);
    return true;
  }
  if (!std::exchange(is_unreadable_, true) && is_first)
    runtime_.warn("the store cannot be read: {}", flaw.cause);
  return false;
}

void StoreHealth::on_offer_begun() {
  ++open_offers_;
}

void StoreHealth::on_offer_ended() {
  --open_offers_;
  offers_waited_ = {};
}

void StoreHealth::poll() {
  const Time now = runtime_.now();
  const Duration passed = std::min(now - std::exchange(last_poll_, now), own_pause);
  if (open_offers_ > 0) offers_waited_ += passed;
  if (offers_waited_ > offer_timeout) on_write_failed(StoreTrouble::unwritable, "its writes hang");
}

void StoreHealth::on_unwritable(NodeId node) {
  if (unwritable_.size() < max_failures_kept) unwritable_.insert(node);
}

void StoreHealth::on_written(NodeId node) {
  unwritable_.erase(node);
  if (!can_write()) runtime_.info("the store takes objects again");
  write_trouble_ = StoreTrouble::none;
  awaits_sync_ = false;
}

void StoreHealth::on_sync(const WriteResult& result) {
  if (!std::exchange(awaits_sync_, !result.is_stored()) && !result.is_stored())
    runtime_.warn("the store takes no object: {}", result.cause);
}

void StoreHealth::on_write_failed(StoreTrouble trouble, std::string_view cause) {
  if (std::exchange(write_trouble_, trouble) != trouble)
    runtime_.warn("the store takes no object: {}", cause);
}

}  // namespace keelhold
