#pragma once

#include "os/logic_loop.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// One process's links to every other that holds a live lease, as far as may_link() allows.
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

  void send(std::span<const PeerId> peers, const PeerMessage& message) override;

  // While a dial is under way, it may yet replace a link to the same process.
  bool is_dialling() const;

 private:
  struct State;
  explicit Mesh(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace keelhold
