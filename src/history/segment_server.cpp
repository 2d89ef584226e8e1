#include "history/segment_server.hpp"

#include "base/overloaded.hpp"
#include "history/entries.hpp"

namespace keelhold {
namespace {

// For finding the object, or finding that there is none.
constexpr u64 bytes_charged_per_request = 4 * kib;
// For listing the children of a page that is not found.
constexpr u64 bytes_charged_per_listing = 256 * kib;

u64 nominal_chunk_bytes(TreeShape shape) {
  return nominal_segment_bytes(shape) / shape.chunks();
}

u64 likely_bytes(TreeShape /*shape*/, const FetchRoots& /*request*/) {
  return 0;
}

u64 likely_bytes(TreeShape shape, const FetchChunks& request) {
  return nominal_chunk_bytes(shape) * std::min<u64>(request.count, chunks_per_slice(shape));
}

bool took_a_listing(const FetchRoots& request, const Roots& reply) {
  return request.node.level > 0 && reply.roots.empty();
}

bool took_a_listing(const FetchChunks& /*request*/, const Chunks& /*reply*/) {
  return false;
}

}  // namespace

SegmentServer::SegmentServer(const Cluster& cluster, Seat seat, Runtime& runtime, PeerLinks& peers,
                             const Neighbours& neighbours, LocalHistory& local, const Rates& rates)
    : shape_(cluster),
      seat_(seat),
      price_for_replicas_(rates.times_dearer_for_replicas * cluster.f()),
      runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      local_(local),
      copying_(cluster.seats(), {Pace(rates.bytes_per_second)}),
      looking_up_(cluster.seats(), {Pace(rates.bytes_per_second)}) {
  copying_[seat].pace = Pace(rates.bytes_per_second_for_own_seat);
  looking_up_[seat].pace = Pace(rates.look_ups_per_second);
}

void SegmentServer::on_request(PeerId peer, const PeerRequest& request) {
  const auto* look_up = std::get_if<LookUp>(&request);
  enqueue(look_up != nullptr ? looking_up_ : copying_, look_up != nullptr ? look_up->payer : 0,
          {peer, request, runtime_.now()});
}

void SegmentServer::enqueue(std::vector<Share>& shares, InstitutionId payer, Waiting waiting) {
  const Neighbour* asker = neighbours_.find(waiting.peer);
  if (!asker) return refuse(waiting);
  Share& share = shares[asker->seat];
  Flow& flow = share.flows.try_emplace(payer, Flow{.spent = share.clock}).first->second;
  flow.waiting.push_back(std::move(waiting));
  if (++share.waiting > waiting_per_share) shed(share);
}

// The newest request of whoever has the most.
void SegmentServer::shed(Share& share) {
  const auto longest =
      std::ranges::max_element(share.flows, {}, [](const auto& one) { return one.second.waiting.size(); });
  Flow& flow = longest->second;
  refuse(flow.waiting.back());
  flow.waiting.pop_back();
  --share.waiting;
  if (flow.waiting.empty() && flow.jobs == 0) share.flows.erase(longest);
}

void SegmentServer::refuse(const Waiting& waiting) {
  const auto not_now =
      Overloaded{[](const FetchRoots& fetch) { return HistoryMessage{Roots{fetch.query}}; },
                 [](const FetchChunks& fetch) { return HistoryMessage{Chunks{fetch.query, fetch.first}}; },
                 [](const LookUp& look_up) { return HistoryMessage{LookedUp{look_up.query}}; }};
  peers_.send_to(waiting.peer, std::visit(not_now, waiting.request));
}

Time SegmentServer::poll() {
  const Time wake = serve_all(looking_up_);
  return std::min(wake, serve_all(copying_));
}

Time SegmentServer::serve_all(std::vector<Share>& shares) {
  Time wake = never;
  for (Share& share : shares) {
    while (share.waiting > 0 && share.jobs < jobs_per_share) {
      if (!share.pace.allows(runtime_.now())) {
        wake = std::min(wake, share.pace.free_at());
        break;
      }
      auto& [payer, flow] = *std::ranges::min_element(share.flows, {}, [](const auto& one) {
        return std::pair(one.second.waiting.empty(), one.second.spent);
      });
      const Waiting next = std::move(flow.waiting.front());
      flow.waiting.pop_front();
      --share.waiting;
      share.clock = std::max(share.clock, flow.spent);
      ++share.jobs;
      ++flow.jobs;
      if (neighbours_.find(next.peer)) {
        std::visit([&](const auto& request) { serve(share, next, request); }, next.request);
      } else {
        end_job(share, payer);
      }
    }
  }
  return wake;
}

void SegmentServer::end_job(Share& share, InstitutionId payer) {
  Flow& flow = share.flows.at(payer);
  --share.jobs;
  if (--flow.jobs == 0 && flow.waiting.empty()) share.flows.erase(payer);
}

u64 SegmentServer::price_for(PeerId peer) const {
  const Neighbour& asker = *neighbours_.find(peer);
  return asker.role == Role::replica && asker.seat != seat_ ? price_for_replicas_ : 1;
}

template <class Fetch>
void SegmentServer::serve(Share& share, const Waiting& waiting, const Fetch& request) {
  const u64 price = price_for(waiting.peer);
  // In advance, or several jobs would start on the same allowance.
  const u64 paid = likely_bytes(shape_, request);
  share.pace.spend(runtime_.now(), price * (bytes_charged_per_request + paid));
  local_.read(request, [this, &share, peer = waiting.peer, price, paid, request](auto reply) {
    end_job(share, 0);
    if (took_a_listing(request, reply)) share.pace.spend(runtime_.now(), bytes_charged_per_listing);
    share.pace.spend(runtime_.now(), price * (std::max<u64>(encoded_size(reply), paid) - paid));
    peers_.send_to(peer, HistoryMessage{std::move(reply)});
  });
}

void SegmentServer::serve(Share& share, const Waiting& waiting, const LookUp& request) {
  if (runtime_.now() > waiting.arrived + abandoned_after) {
    refuse(waiting);
    return end_job(share, request.payer);
  }
  local_.look_up(request.sought, [this, &share, peer = waiting.peer, price = price_for(waiting.peer),
                                  request](StoredHistory::Findings findings) {
    share.flows.at(request.payer).spent += 1 + findings.effort;
    LookedUp reply{request.query, std::move(findings.entries)};
    const u64 bytes = bytes_charged_per_request + findings.effort * nominal_chunk_bytes(shape_) + encoded_size(reply);
    share.pace.spend(runtime_.now(), &share == &looking_up_[seat_] ? 1 + findings.effort : price * bytes);
    peers_.send_to(peer, HistoryMessage{std::move(reply)});
    end_job(share, request.payer);
  });
}

}  // namespace keelhold
