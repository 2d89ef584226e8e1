#pragma once

#include "os/logic_loop.hpp"
#include "protocol/links.hpp"
#include "protocol/observations.hpp"

namespace keelhold {

// One process's links to every other that holds a live lease, as far as may_link() allows.
//
// Links to replicas are read and written by the logic's own thread, and a replica's links to doors by another.
// Each has a second connection for bulk data: see BulkLinks.
class Mesh final : public PeerLinks {
 public:
  // Listens on the lease's peers address. `loop` and `cluster` outlive the mesh. The last is
  // the Grant's.
  static Expected<std::unique_ptr<Mesh>> open(LogicLoop& loop, const Cluster& cluster,
                                              const Identity& identity,
                                              std::span<const AddedHost> added_hosts = {});
  ~Mesh() override;

  // Starts linking. `logic` is called on `loop`, whose poll function must call its poll().
  void start(PeerLogic& logic);

  // The sender of such a message loses its link, and gets no other until its lease ends. The logic never sees
  // the message.
  using ProvesFault = std::function<bool(const LeaseTerms& sender, const PeerMessage& message)>;
  void shun_senders_of(ProvesFault proves_fault);

  void send(std::span<const PeerId> peers, const PeerMessage& message) override;

  // While a dial is under way, it may yet replace a link to the same process.
  bool is_dialling() const;
  // How many peers have their second connection.
  std::size_t bulk_links() const;
  // A replica's links to the other replicas, by seat. It asks the kernel at most once a second.
  const std::vector<LinkObservation>& observe_links();

 private:
  struct State;
  explicit Mesh(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace keelhold
