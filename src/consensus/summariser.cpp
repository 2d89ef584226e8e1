#include "consensus/summariser.hpp"

namespace keelhold {
namespace {

using Authenticity = Lane::Authenticity;

// Then the bare opening of its run would only cost a block.
bool is_about_to_list(const Lane& lane) {
  return !lane.chain().empty() && lane.chain().front()->authenticity != Authenticity::forged;
}

LaneAck ack_for(const Lane& lane, std::size_t max_batches, std::size_t max_bytes) {
  const Tip base = lane.base();
  LaneAck ack{base.lane, base.run, base.number + 1};
  ack.digests.reserve(std::min(max_batches, lane.chain().size()));
  std::size_t bytes = 0;
  for (const Lane::Held* held : lane.chain()) {
    if (ack.digests.size() == max_batches || bytes >= max_bytes) break;
    if (held->authenticity != Authenticity::authentic) break;
    ack.digests.push_back(held->batch->digest());
    bytes += held->batch->bytes();
  }
  return ack;
}

}  // namespace

Time Summariser::poll(Seat leader) {
  const Time wake = summarise(leader);
  if (flush_at_ <= context_.now() || untold_[leader]) flush();
  return std::min(wake, flush_at_);
}

void Summariser::flush() {
  context_.send(std::exchange(untold_, {}), newest_);
  flush_at_ = never;
}

// This is asked in every turn, so it copies nothing, and looks at no batch that it has seen ready before.
bool Summariser::may_have_news() {
  if (lanes_.version() == version_without_news_) return false;
  const bool has_news = std::ranges::any_of(lanes_.all(), [&](const auto& entry) {
    const auto& [id, lane] = entry;
    const auto pending = lane.pending();
    const auto unlisted = std::ranges::find_if(
        pending, [](const Lane::Held* held) { return held->authenticity != Authenticity::authentic; });
    const BatchId end{lane.run(), lane.base().number + lane.chain().size() - (pending.end() - unlisted)};
    return end > lane.executed().id() && end > tip_in(listed_, id).id();
  });
  if (!has_news) version_without_news_ = lanes_.version();
  return has_news;
}

std::vector<LaneAck> Summariser::list_lanes() const {
  std::vector<LaneAck> acks;
  std::array<std::size_t, limits::seats> listed{};
  for (const auto& [id, lane] : lanes_.all()) {
    const std::size_t room = limits::seat_batches - std::min(limits::seat_batches, listed[id.seat]);
    LaneAck ack = ack_for(lane, std::clamp<std::size_t>(room, 1, limits::lane_batches),
                          limits::lane_credit(context_.gauge.delay()));
    if (ack.end().id() <= lane.executed().id() || (ack.digests.empty() && is_about_to_list(lane))) continue;
    listed[id.seat] += ack.digests.size();
    acks.push_back(std::move(ack));
  }
  return acks;
}

// Batches are logged and authenticated once in a slot, so there is usually one summary in a slot too. Another
// follows only for a batch that took longer to authenticate, or was fetched.
Time Summariser::summarise(Seat leader) {
  const Time now = context_.now();
  if (now < signed_at_ + beat && !may_have_news()) return signed_at_ + beat;
  if (const Time earliest = signed_at_ + context_.slots().length() / 4; now < earliest) return earliest;
  Summary summary{context_.terms.epoch, serial_ + 1, now, list_lanes()};
  Tips ends;
  ends.reserve(summary.lanes.size());
  for (const LaneAck& ack : summary.lanes) ends.push_back(ack.end());
  const Time due = std::min(signed_at_ + beat, advances(ends, listed_) ? lanes_.slot_closes_at({}) : never);
  if (now < due) return due;

  raise_tips(listed_, ends);
  ++serial_;
  signed_at_ = now;
  Endorsement endorsement = context_.endorse(digest_of(summary));
  newest_ = std::make_shared<const SignedSummary>(SignedSummary{std::move(summary), std::move(endorsement)});
  summaries_.on_summary(context_.identity.lease, newest_);
  context_.send(leader, newest_);
  untold_ = ~SeatSet().set(leader);
  flush_at_ = std::min(flush_at_, lanes_.is_epoch_young() ? now : now + context_.slots().length());
  return now + beat;
}

}  // namespace keelhold
