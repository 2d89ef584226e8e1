#pragma once

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "witness/witness.hpp"

namespace keelhold::fakes {

// One connection from a replica to a witness. Either end may be gone.
struct WitnessWire {
  CallerId caller = 0;
  u64 process = 0;  // which of the witness's processes accepted it
  // Nothing says that the connection has ended.
  std::function<void(std::optional<FromWitness>)> to_replica;
};

// The real Witness, on a disk that can lose power.
class FakeWitness final : WitnessCallers {
 public:
  FakeWitness(Scheduler& scheduler, const Cluster& cluster, Seat seat)
      : scheduler_(scheduler), cluster_(cluster), seat_(seat) {}
  FakeWitness(const FakeWitness&) = delete;
  FakeWitness& operator=(const FakeWitness&) = delete;
  ~FakeWitness() override = default;

  MemoryFiles files;

  // Does nothing if it runs. It stays down if its files are unreadable.
  void start(RuntimeOptions options = {});
  // The kernel closes its connections.
  void stop();
  // Nothing closes them.
  void cut_power(Random& random);

  bool is_up() const { return witness_ != nullptr && runtime_->running(); }
  // Null while it is down.
  FakeRuntime* runtime() { return runtime_.get(); }
  WitnessReport report() const;

  void accept(const std::shared_ptr<WitnessWire>& wire, const PublicKey& key, const WitnessHello& hello);
  void deliver(const std::shared_ptr<WitnessWire>& wire, const StorePiece& message);

  // Sees each piece that arrives.
  std::function<void(const StorePiece&)> on_piece;

 private:
  void send(CallerId caller, const FromWitness& message) override { wires_.at(caller)->to_replica(message); }
  void close(CallerId caller) override { wires_.extract(caller).mapped()->to_replica(std::nullopt); }

  Scheduler& scheduler_;
  const Cluster& cluster_;
  Seat seat_;
  std::unique_ptr<FakeRuntime> runtime_;
  std::unique_ptr<Witness> witness_;
  std::map<CallerId, std::shared_ptr<WitnessWire>> wires_;
  CallerId last_caller_ = 0;
  u64 processes_ = 0;
  bool has_power_ = true;
};

// A replica's links to FakeWitnesses. Like TCP, they hold a message back for as long as there is no way.
class FakeWitnessLinks final : public WitnessLinks {
 public:
  struct Route {
    FakeWitness* witness = nullptr;
    std::function<bool(bool to_witness)> is_open = [](bool /*to_witness*/) { return true; };
  };
  using Router = std::function<Route(const WitnessContact&)>;
  struct Events {
    std::function<void(std::size_t index, const FromWitness&)> on_message;
    std::function<void(std::size_t index)> on_down;
  };

  // Without a router, every witness shows an empty copy and answers without keeping anything.
  FakeWitnessLinks(FakeRuntime& runtime, Router router) : runtime_(runtime), router_(std::move(router)) {}

  bool shows_marks = true;  // without a router

  // `logic` is a replica's Witnesses.
  template <class Logic>
  void start(Logic& logic) {
    events_ = {[&logic](std::size_t index, const FromWitness& message) { logic.on_message(index, message); },
               [&logic](std::size_t index) { logic.on_down(index); }};
  }

  void dial(std::size_t index, const WitnessContact& contact, const WitnessHello& hello) override;
  void send(std::size_t index, const StorePiece& message) override;

 private:
  struct Link {
    std::size_t index = 0;
    Route route;
    std::shared_ptr<WitnessWire> wire;
    bool has_ended = false;
  };

  void receive(const std::weak_ptr<Link>& held, std::optional<FromWitness> message);

  FakeRuntime& runtime_;
  Router router_;
  Events events_;
  std::array<std::shared_ptr<Link>, WitnessLimits::max_witnesses> links_;
};

}  // namespace keelhold::fakes
