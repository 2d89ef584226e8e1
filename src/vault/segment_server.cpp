#include "vault/segment_server.hpp"

namespace keelhold {
namespace {

// A replica needs little history from other seats, and gets it on the thread that carries its votes. This
// is multiplied by f, so that f faulty replicas together get no more than one does among four.
constexpr u64 times_dearer_for_replicas = 5;

}  // namespace

SegmentServer::SegmentServer(const Cluster& cluster, Seat seat, Runtime& runtime, PeerLinks& peers,
                             const Neighbours& neighbours, SegmentStore& store, const Rates& rates)
    : seat_(seat),
      price_for_replicas_(times_dearer_for_replicas * cluster.f()),
      runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      store_(store),
      copying_(cluster.seats(), {Pace(rates.bytes_per_second)}),
      looking_up_(cluster.seats(), {Pace(rates.look_ups_per_second)}) {
  copying_[seat].pace = Pace(rates.bytes_per_second_for_own_seat);
}

void SegmentServer::on_request(PeerId peer, const FetchSlice& request) {
  const NumberSet& served = request.as_is ? store_.present() : store_.stored();
  const bool have = served.contains(request.segment) && request.index < store_.layout().slices();
  if (have && enqueue(copying_, {peer, request})) return;
  peers_.send_to(peer, HistoryMessage{Slice{request.query, request.index, std::make_shared<const Bytes>()}});
}

void SegmentServer::on_request(PeerId peer, const LookUp& request) {
  if (!enqueue(looking_up_, {peer, request})) peers_.send_to(peer, HistoryMessage{LookedUp{request.query}});
}

bool SegmentServer::enqueue(std::vector<Share>& shares, const Waiting& waiting) {
  const Neighbour* asker = neighbours_.find(waiting.peer);
  if (!asker || shares[asker->seat].waiting.size() >= waiting_per_share) return false;
  shares[asker->seat].waiting.push_back(waiting);
  ++waiting_;
  return true;
}

Time SegmentServer::poll() {
  if (waiting_ == 0) return never;
  const Time wake = serve_all(looking_up_);
  return std::min(wake, serve_all(copying_));
}

Time SegmentServer::serve_all(std::vector<Share>& shares) {
  Time wake = never;
  for (Share& share : shares) {
    while (!share.waiting.empty() && share.jobs < jobs_per_share) {
      if (!share.pace.allows(runtime_.now())) {
        wake = std::min(wake, share.pace.free_at());
        break;
      }
      const Waiting next = share.waiting.front();
      share.waiting.pop_front();
      --waiting_;
      if (!neighbours_.find(next.peer)) continue;
      ++share.jobs;
      std::visit([&](const auto& request) { serve(share, next.peer, request); }, next.request);
    }
  }
  return wake;
}

void SegmentServer::serve(Share& share, PeerId peer, const FetchSlice& request) {
  const Neighbour& asker = *neighbours_.find(peer);
  const u64 price = asker.role == Role::replica && asker.seat != seat_ ? price_for_replicas_ : 1;
  share.pace.spend(runtime_.now(), price * store_.layout().slice_bytes());
  const auto reply = [this, &share, peer, request](Slice slice) {
    --share.jobs;
    slice.query = request.query;
    peers_.send_to(peer, HistoryMessage{std::move(slice)});
  };
  if (request.as_is) return store_.read_slice_as_is(request.segment, request.index, reply);
  store_.read_slice(request.segment, request.index, reply);
}

void SegmentServer::serve(Share& share, PeerId peer, const LookUp& request) {
  store_.look_up(request.sought, [this, &share, peer, query = request.query](Shelf::Findings findings) {
    --share.jobs;
    share.pace.spend(runtime_.now(), 1 + findings.effort);
    LookedUp reply{query};
    for (Finding& finding : findings.found) reply.entries.push_back(std::move(finding.proven));
    peers_.send_to(peer, HistoryMessage{std::move(reply)});
  });
}

}  // namespace keelhold
