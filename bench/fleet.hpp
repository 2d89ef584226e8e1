#pragma once

#include "bench/impatience.hpp"
#include "client/core/gateway.hpp"
#include "client/door_sockets.hpp"
#include "os/logic_loop.hpp"

namespace keelhold::bench {

// The gateways of one thread, each with its own key, connections, book and opinion of the doors. They share
// only the work of checking the cluster's signatures.
class Fleet {
 public:
  Fleet(const Cluster& cluster, LogicLoop& loop, Handshaker& handshaker, std::shared_ptr<HeaderCache> headers)
      : loop_(loop), runtime_(loop), handshaker_(handshaker), trust_(cluster, std::move(headers)) {}

  // The new gateway has the next index.
  Gateway& add(GatewayId id, const SigningKey& key, bool is_impatient);
  std::size_t size() const { return members_.size(); }
  const Gateway& operator[](std::size_t index) const { return members_[index].gateway; }
  // For making a call: the gateway is polled afterwards.
  Gateway& use(std::size_t index);
  const BookPayer& payer(std::size_t index) const { return members_[index].payer; }
  void pay(std::size_t index, PayRequest request, BookPayer::OnAnswer done);

  // By impatient gateways, beyond what their routers count.
  u64 operations_resent() const;
  void calm_down();

  // Polls the gateways that are due or have had events.
  Time poll();

 private:
  static PayerOptions payer_options(BookId book);

  // A gateway asks for the time some forty times in a call. As in the simulator, it stands still during a
  // poll.
  struct SteadyRuntime final : Runtime {
    explicit SteadyRuntime(LogicLoop& own) : loop(own) {}

    Time now() override { return frozen ? *frozen : loop.now(); }
    u64 random() override { return loop.random(); }
    void submit(Queue queue, std::function<void()> work, std::function<void()> done) override {
      loop.submit(queue, std::move(work), std::move(done));
    }
    void log(Severity severity, std::string_view line) override { loop.log(severity, line); }
    [[noreturn]] void halt(const Error& reason) override { loop.halt(reason); }

    LogicLoop& loop;
    std::optional<Time> frozen;
  };

  struct Member {
    Member(Fleet& fleet, GatewayId id, const SigningKey& key, bool is_impatient)
        : sockets(fleet.loop_, fleet.handshaker_, key),
          impatience(is_impatient ? std::make_unique<Impatience>(fleet.trust_.cluster(), fleet.loop_, sockets)
                                  : nullptr),
          gateway(id, key, fleet.trust_, fleet.runtime_, links()),
          payer(gateway.open_book(payer_options(id))) {}

    DoorLinks& links() { return impatience ? static_cast<DoorLinks&>(*impatience) : sockets; }
    DoorLogic& logic() { return impatience ? static_cast<DoorLogic&>(*impatience) : gateway; }

    DoorSockets sockets;
    std::unique_ptr<Impatience> impatience;
    Gateway gateway;
    BookPayer& payer;
    bool is_stirred = false;
  };

  LogicLoop& loop_;
  SteadyRuntime runtime_;
  Handshaker& handshaker_;
  Trust trust_;
  std::deque<Member> members_;
  std::vector<std::size_t> stirred_;
  // Each call and answer moves one, so looking through them all now and then is cheaper than keeping an
  // order.
  std::vector<Time> wakes_;
  Time earliest_wake_ = never;  // or earlier
};

}  // namespace keelhold::bench
