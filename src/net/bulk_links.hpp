#pragma once

#include <map>

#include "net/handshaker.hpp"
#include "net/mesh_frames.hpp"

namespace keelhold {

// A second connection to each peer whose link the logic's own thread carries. It takes the messages that
// is_bulk() names to a thread of lower priority, so that no vote waits behind one: in a socket, in a queue,
// or for the reading pace.
//
// The end that dialled the link dials this too, and dials again if it breaks. The link stays up meanwhile.
class BulkLinks {
 public:
  // `for_peers` hears of messages and overflows, under the peer's id. `own` has a BulkHello.
  BulkLinks(EventLoop& loop, Handshaker& handshaker, Credentials own, PeerCarrier::Handlers for_peers);

  // For each carrier that on_peer_up() is given.
  PeerCarrier::Handlers handlers();

  void on_peer_up(PeerId peer, const LeaseTerms& terms, bool dialled_here, PeerCarrier& carrier,
                  PeerCarrier::Price price);
  void on_peer_down(PeerId peer);
  // From a caller that showed a BulkHello. It is hung up on unless it has also dialled a link that is up.
  void admit(const LeaseTerms& caller, Session session);

  struct Route {
    PeerCarrier* carrier = nullptr;
    PeerCarrier::Id connection = 0;
  };
  // Nothing while the peer has no bulk connection.
  [[nodiscard]] std::optional<Route> route_to(PeerId peer) const;
  [[nodiscard]] std::size_t size() const { return owners_.size(); }

 private:
  struct Peer {
    PeerAt host;
    PublicKey key{};
    PeerCarrier* carrier = nullptr;
    PeerCarrier::Price price;
    std::optional<PeerCarrier::Id> connection;
    // At the end that dials.
    std::optional<Dial> dial;
    std::optional<Timer> redial;
  };

  void dial(PeerId id);
  void attach(PeerId id, Session session);
  void detach(Peer& peer);
  void on_broken(Peer& peer);

  EventLoop& loop_;
  Handshaker& handshaker_;
  Credentials own_;
  PeerCarrier::Handlers for_peers_;
  std::map<PeerId, Peer> peers_;
  std::map<PeerCarrier::Id, PeerId> owners_;  // of the connections
  PeerCarrier::Id connections_made_ = 0;
};

}  // namespace keelhold
