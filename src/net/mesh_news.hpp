#pragma once

#include "base/allowance.hpp"
#include "net/mesh_directory.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// The leases that peers pass on, once for each link, to say where else there are processes to dial. They are
// checked on the thread that votes, and a faulty warden can sign any number, so each seat's get only a small
// part of that thread's time. No I/O.
class MeshNews {
 public:
  static constexpr std::size_t most_leases = 512;  // from one link

  MeshNews(Verifier& verifier, MeshDirectory& directory);

  // False if the link has had its say.
  bool on_news(PeerId peer, Seat seat, std::vector<Lease> leases);
  void on_down(PeerId peer) { told_.erase(peer); }
  // Tells the directory of some more. Returns when to go on.
  Time poll(Time now);

 private:
  struct Told {
    Seat seat = 0;
    std::vector<Lease> unchecked;  // the next at the back
  };

  void check_next(Told& told, Time now);

  Verifier& verifier_;
  MeshDirectory& directory_;
  std::map<PeerId, Told> told_;
  std::vector<Allowance> allowances_;  // by seat
};

}  // namespace keelhold
