#include "client/core/lost_calls.hpp"

#include "protocol/probe_call.hpp"

namespace keelhold {
namespace {

// A BookReader asks history after 100 ms, which costs the cluster no ordering.
constexpr Duration gap_timeout = 250ms;
// The ledger keeps no more for a member.
constexpr std::size_t max_keys = 16'384;
constexpr std::size_t keys_per_command = 1000;

}  // namespace

void LostCalls::add(const KeyDigest& key) {
  if (keys_.size() == max_keys) keys_.pop_front();
  keys_.push_back(key);
}

Time LostCalls::poll(TransferId last_id, u64 admissions) {
  if (gap_end_ <= cache_.end()) {
    gap_end_ = last_id;
    gap_due_ = runtime_.now() + gap_timeout;
  }
  if (gap_end_ <= cache_.end() || keys_.empty() || is_asking_) return never;
  if (runtime_.now() < gap_due_) return gap_due_;
  if (link_.has_room()) ask(admissions);
  return never;
}

void LostCalls::ask(u64 admissions) {
  CommandBody body;
  for (; !keys_.empty() && body.calls.size() < keys_per_command; keys_.pop_front())
    body.calls.push_back(probe_call(book_, keys_.front()));
  is_asking_ = true;
  auto take = [this, asked = body.calls](const GatewayResult& result, const BlockHeader& /*attested*/) {
    is_asking_ = false;
    for (std::size_t index = 0; index < asked.size(); ++index) {
      if (index >= result.calls.size() || result.calls[index].disposition == Disposition::not_admitted) {
        add(asked[index].key);
        gap_due_ = runtime_.now() + history_timeout;
      } else if (const auto run = run_of(asked[index].key, result.calls[index])) {
        cache_.append(*run);
      }
    }
  };
  link_.send(admissions, body, std::move(take), [] { return false; });
}

}  // namespace keelhold
