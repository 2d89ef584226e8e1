#include "history/segment_server.hpp"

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
  Waiting waiting{peer, request, runtime_.now()};
  if (!have) return refuse(waiting);
  enqueue(copying_, 0, std::move(waiting));
}

void SegmentServer::on_request(PeerId peer, const LookUp& request) {
  enqueue(looking_up_, request.payer, {peer, request, runtime_.now()});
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
  if (const auto* fetch = std::get_if<FetchSlice>(&waiting.request)) {
    const Slice nothing{fetch->query, fetch->index, std::make_shared<const Bytes>()};
    return peers_.send_to(waiting.peer, HistoryMessage{nothing});
  }
  peers_.send_to(waiting.peer, HistoryMessage{LookedUp{std::get<LookUp>(waiting.request).query}});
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

void SegmentServer::serve(Share& share, const Waiting& waiting, const FetchSlice& request) {
  const Neighbour& asker = *neighbours_.find(waiting.peer);
  const u64 price = asker.role == Role::replica && asker.seat != seat_ ? price_for_replicas_ : 1;
  share.pace.spend(runtime_.now(), price * store_.layout().slice_bytes());
  const auto reply = [this, &share, peer = waiting.peer, request](Slice slice) {
    end_job(share, 0);
    slice.query = request.query;
    peers_.send_to(peer, HistoryMessage{std::move(slice)});
  };
  if (request.as_is) return store_.read_slice_as_is(request.segment, request.index, reply);
  store_.read_slice(request.segment, request.index, reply);
}

void SegmentServer::serve(Share& share, const Waiting& waiting, const LookUp& request) {
  if (waiting.unsearched.empty() && runtime_.now() > waiting.arrived + abandoned_after) {
    refuse(waiting);
    return end_job(share, request.payer);
  }
  const auto done = [this, &share, peer = waiting.peer, request](Shelf::Findings findings) {
    Flow& flow = share.flows.at(request.payer);
    flow.spent += 1 + findings.effort;
    share.pace.spend(runtime_.now(), 1 + findings.effort);
    if (findings.unsearched.empty()) {
      LookedUp reply{request.query};
      for (Finding& finding : findings.found) reply.entries.push_back(std::move(finding.proven));
      peers_.send_to(peer, HistoryMessage{std::move(reply)});
    } else {
      flow.waiting.push_front({peer, request, runtime_.now(), std::move(findings.unsearched)});
      ++share.waiting;
    }
    end_job(share, request.payer);
  };
  store_.look_up(request.sought, waiting.unsearched, done);
}

}  // namespace keelhold
