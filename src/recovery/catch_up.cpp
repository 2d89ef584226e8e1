#include "recovery/catch_up.hpp"

#include "ordering/cut.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 blocks_ahead = 4 * CatchUp::blocks_per_reply;
constexpr Duration least_retry = 10ms;
constexpr Duration most_reply_time = 3s;
constexpr Duration failed_source_rests = 3s;

}  // namespace

void CatchUp::on_decided(const Block& block) {
  if (block.height <= executed_ || block.epoch < epoch_) return;
  const auto [known, is_new] = decided_.try_emplace(block.height, block);
  // The earlier epoch ended below this height.
  if (!is_new && known->second.epoch < block.epoch) known->second = block;
  while (decided_.contains(decided_through_ + 1)) ++decided_through_;
}

void CatchUp::on_claim(const Lease& from, const Block& block) {
  if (block.height <= executed_ || block.height > executed_ + blocks_ahead) return;
  if (!is_well_formed(process_.cluster, block.tips)) return;
  if (const Block* known = decided(block.height); known != nullptr && known->epoch >= block.epoch) return;
  std::vector<Claim>& claims = claims_[block.height];
  claims.resize(process_.cluster.seats());
  const Digest digest = digest_of(block);
  claims[from.terms.seat] = {digest, from.terms.expires};
  // Only live leases count, or an attacker could gather f + 1 claims by taking one seat after another.
  const Time now = process_.now();
  const auto agreeing = std::ranges::count_if(
      claims, [&](const Claim& claim) { return claim.block == digest && now < claim.expires; });
  if (static_cast<std::size_t>(agreeing) >= process_.cluster.weak_quorum()) on_decided(block);
}

void CatchUp::on_contents(PeerId from, const Contents& contents) {
  if (!request_ || request_->source != from || request_->answered_after) return;
  for (const SharedBatch& batch : contents.batches) {
    if (contents_bytes_ >= limits::contents_reply_bytes) break;
    contents_bytes_ += batch->bytes();
    contents_.try_emplace(batch->digest(), batch);
  }
  if (!contents.ends_reply) return;
  request_->answered_after = process_.now() - request_->sent;
  sources_[last_source_].had_nothing = contents_bytes_ == 0 && executed_ < request_->asked.first;
}

void CatchUp::on_executed(Height height, Epoch epoch) {
  if (height != executed_ + 1) forget_empty_replies();  // a checkpoint was installed
  executed_ = height;
  decided_.erase(decided_.begin(), decided_.upper_bound(height));
  claims_.erase(claims_.begin(), claims_.upper_bound(height));
  if (epoch != epoch_) {
    epoch_ = epoch;
    std::erase_if(decided_, [&](const auto& entry) { return entry.second.epoch < epoch; });
    decided_through_ = height;
  }
  decided_through_ = std::max(decided_through_, height);
  while (decided_.contains(decided_through_ + 1)) ++decided_through_;
  behind_since_ = missing_since_ = never;
  held_.clear();
  if (!request_) contents_.clear();
}

const Block* CatchUp::decided(Height height) const {
  const auto found = decided_.find(height);
  return found != decided_.end() ? &found->second : nullptr;
}

SharedBatch CatchUp::find(const Tip& tip) const {
  const auto found = contents_.find(tip.digest);
  return found != contents_.end() ? found->second : nullptr;
}

void CatchUp::on_batches_missing(std::vector<SharedBatch> held) {
  held_ = std::move(held);
  missing_since_ = std::min(missing_since_, process_.now());
}

Duration CatchUp::stuck_for() const {
  return behind_since_ == never ? Duration{} : process_.now() - behind_since_;
}

bool CatchUp::is_turned_away() const {
  const auto empty = std::ranges::count_if(sources_, &Source::had_nothing);
  return static_cast<std::size_t>(empty) >= process_.cluster.weak_quorum();
}

void CatchUp::forget_empty_replies() {
  for (Source& source : sources_) source.had_nothing = false;
}

Time CatchUp::poll() {
  const Height peers_executed = peers_.executed();
  behind_since_ = peers_executed > executed_ ? std::min(behind_since_, process_.now()) : never;
  if (behind_since_ == never) {
    reply_time_ = least_reply_time;
    forget_empty_replies();
  }
  return std::min(fetch_blocks(peers_executed), fetch_contents(peers_executed));
}

Time CatchUp::fetch_blocks(Height peers_executed) {
  if (decided_through_ >= peers_executed || decided_through_ + blocks_per_reply > executed_ + blocks_ahead) {
    return never;
  }
  const Time now = process_.now();
  const Duration retry = least_retry + 2 * process_.gauge.delay();
  const bool reply_used_up = decided_through_ + 1 >= blocks_asked_from_ + blocks_per_reply;
  if (reply_used_up || blocks_asked_at_ + retry <= now) {
    blocks_asked_from_ = decided_through_ + 1;
    blocks_asked_at_ = now;
    peers_.send_to_all(FetchBlocks{blocks_asked_from_});
  }
  return blocks_asked_at_ + retry;
}

// Near the head the lanes fetch single batches, which is quicker, so this gives them a moment first.
Time CatchUp::fetch_contents(Height peers_executed) {
  const Time now = process_.now();
  const Duration delay = process_.gauge.delay();
  if (request_) {
    const Time overdue = request_->sent + reply_time_ + 4 * delay;
    if (!request_->answered_after && now < overdue) return overdue;
    if (missing_since_ == never && executed_ < peers_executed) return never;  // it is still being used
    end_request();
  }
  if (missing_since_ == never) return never;
  const bool is_far_behind = peers_executed > executed_ + 2 * limits::pipeline_depth;
  const bool just_failed = now < sources_[last_source_].failed_at + least_retry;
  const Time due = missing_since_ + (is_far_behind && !just_failed ? Duration{} : least_retry + 3 * delay);
  if (now < due) return due;
  const auto source = next_source();
  if (!source) return now + least_retry;
  request_ = ContentsRequest{*source, next_contents(), now, std::nullopt};
  peers_.send(*source, request_->asked);
  return now + least_reply_time;
}

FetchContents CatchUp::next_contents() const {
  return {executed_ + 1, static_cast<u32>(held_.size())};
}

// A late reply is dropped, so under a fixed limit nothing would ever come from sources that are all slow. No
// answer raises the limit, or a faulty source could stretch it, and no useless one lowers it.
void CatchUp::end_request() {
  const Time now = process_.now();
  const bool was_useless = next_contents() <= request_->asked;
  if (!request_->answered_after) {
    reply_time_ = std::min(2 * reply_time_, most_reply_time);
  } else if (!was_useless) {
    reply_time_ = std::clamp(2 * *request_->answered_after, least_reply_time, reply_time_);
  }
  if (!request_->answered_after || was_useless) sources_[last_source_].failed_at = now;
  request_.reset();
  contents_.clear();
  for (const SharedBatch& batch : held_) contents_.try_emplace(batch->digest(), batch);
  contents_bytes_ = 0;
  if (was_useless && missing_since_ != never) missing_since_ = now;
}

// In turn among the seats that are ahead, preferring those that have not failed lately, and then in turn
// among that seat's links. Were turns given to links, a faulty seat would make a new one for each.
std::optional<PeerId> CatchUp::next_source() {
  const Time now = process_.now();
  std::optional<std::tuple<Time, bool, Seat, bool, PeerId>> best;
  for (const auto& [id, peer] : peers_.all()) {
    if (peer.executed <= executed_) continue;
    const Seat seat = peer.lease.terms.seat;
    const Source& source = sources_[seat];
    const Time failed_at = now <= source.failed_at + failed_source_rests ? source.failed_at : Time{};
    const std::tuple rank(failed_at, seat <= last_source_, seat, id <= source.last_link, id);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return std::nullopt;
  last_source_ = std::get<Seat>(*best);
  return sources_[last_source_].last_link = std::get<PeerId>(*best);
}

}  // namespace keelhold
