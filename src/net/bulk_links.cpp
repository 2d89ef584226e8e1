#include "net/bulk_links.hpp"

namespace keelhold {
namespace {

// The link carries everything meanwhile, so there is no hurry, and a hostile peer gets few handshakes.
constexpr Duration redial_after = 500ms;

}  // namespace

BulkLinks::BulkLinks(EventLoop& loop, Handshaker& handshaker, Credentials own,
                     PeerCarrier::Handlers for_peers)
    : loop_(loop), handshaker_(handshaker), own_(std::move(own)), for_peers_(std::move(for_peers)) {}

PeerCarrier::Handlers BulkLinks::handlers() {
  const auto on_message = [this](PeerCarrier::Id connection, MeshFrame frame) {
    if (const auto owner = owners_.find(connection); owner != owners_.end())
      for_peers_.on_message(owner->second, std::move(frame));
  };
  const auto on_closed = [this](PeerCarrier::Id connection, const Error& /*reason*/) {
    if (const auto owner = owners_.find(connection); owner != owners_.end())
      on_broken(peers_.at(owner->second));
  };
  const auto on_overflow = [this](PeerCarrier::Id connection) {
    if (const auto owner = owners_.find(connection); owner != owners_.end())
      for_peers_.on_overflow(owner->second);
  };
  return {.on_message = on_message,
          .on_closed = on_closed,
          .most_bytes = for_peers_.most_bytes,
          .on_overflow = on_overflow};
}

void BulkLinks::on_peer_up(PeerId peer, const LeaseTerms& terms, bool dialled_here, PeerCarrier& carrier,
                           PeerCarrier::Price price) {
  Peer& added = peers_[peer];
  added.host = {.seat = terms.seat, .address = terms.addresses.peers};
  added.key = terms.key;
  added.carrier = &carrier;
  added.price = std::move(price);
  if (!dialled_here) return;
  added.redial.emplace(loop_, [this, peer] { dial(peer); });
  dial(peer);
}

void BulkLinks::on_peer_down(PeerId peer) {
  if (const auto gone = peers_.extract(peer)) detach(gone.mapped());
}

void BulkLinks::admit(const LeaseTerms& caller, Session session) {
  const auto found = std::ranges::find_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.key == caller.key && peer.host.seat == caller.seat && !peer.redial;
  });
  if (found != peers_.end()) attach(found->first, std::move(session));
}

std::optional<BulkLinks::Route> BulkLinks::route_to(PeerId peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return std::nullopt;
  const Peer& known = found->second;
  if (!known.connection) return std::nullopt;
  return Route{.carrier = known.carrier, .connection = *known.connection};
}

void BulkLinks::dial(PeerId id) {
  Peer& peer = peers_.at(id);
  Credentials credentials = own_;
  credentials.callee = peer.host;
  // What comes on this connection is taken as the peer's word.
  credentials.accepts = [key = peer.key](const PublicKey& proved, ByteView /*hello*/) {
    return proved == key;
  };
  peer.dial.emplace(loop_, handshaker_, peer.host.address, credentials,
                    [this, id](Expected<Session> session) {
                      if (session) {
                        attach(id, std::move(*session));
                      } else {
                        on_broken(peers_.at(id));
                      }
                    });
}

// The newer connection wins, since the older may be dead without this end knowing.
void BulkLinks::attach(PeerId id, Session session) {
  Peer& peer = peers_.at(id);
  detach(peer);
  const PeerCarrier::Id connection = ++connections_made_;
  peer.connection = connection;
  owners_[connection] = id;
  peer.carrier->attach(connection, std::move(session), peer.host.seat, peer.price);
}

void BulkLinks::detach(Peer& peer) {
  if (const auto connection = std::exchange(peer.connection, std::nullopt)) {
    peer.carrier->close(*connection);
    owners_.erase(*connection);
  }
}

void BulkLinks::on_broken(Peer& peer) {
  detach(peer);
  if (peer.redial) peer.redial->set(loop_.now() + redial_after);
}

}  // namespace keelhold
