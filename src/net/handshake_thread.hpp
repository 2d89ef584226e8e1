#pragma once

#include <atomic>
#include <map>

#include "net/floods.hpp"
#include "net/handshake.hpp"
#include "net/handshaker.hpp"
#include "net/repeat_callers.hpp"
#include "os/event_loop.hpp"

namespace keelhold {

// One of a Handshaker's threads. Any thread may call it; the callbacks run on its own.
class HandshakeThread {
 public:
  using Id = u64;  // of a dial or a listener, chosen by the caller
  using OnDone = std::function<void(Expected<Session>)>;

  // Several threads may listen on one socket.
  struct Listening {
    std::shared_ptr<const Descriptor> socket;  // null for a thread that only takes over repeats
    std::shared_ptr<const Credentials> credentials;
    std::shared_ptr<const KnownSources> known;
    std::size_t places = 0;  // for this thread's connections, in each stage before a key is proved
    // If given, their excess goes to the listener of the same id on that thread.
    std::shared_ptr<RepeatCallers> repeats;
    std::shared_ptr<HandshakeThread> for_repeats;
  };

  HandshakeThread(std::shared_ptr<const TlsContext> context, Priority priority, Duration time_limit);
  ~HandshakeThread();

  void dial(Id id, Address address, Urgency urgency, std::shared_ptr<const Credentials> credentials,
            OnDone on_done);
  void listen(Id id, Listening listening, OnDone on_done);
  void cancel(Id id);

 private:
  class Attempt;
  class Acceptor;

  // Those under way share one thread. With many more, a busy machine finishes none before its deadline.
  static constexpr std::size_t dials_per_address = 16;
  static constexpr std::size_t max_handed_over = 256;

  struct Destination {
    std::size_t active = 0;
    Time last_success;
    std::map<std::pair<Urgency, Id>, Attempt*> waiting;

    bool is_next_urgent() const {
      return !waiting.empty() && waiting.begin()->first.first == Urgency::urgent;
    }
  };

  void take_over(Id id, Descriptor socket, Address peer);
  void start_waiting_dials(Address address);
  void end_dial(Id id);

  std::shared_ptr<const TlsContext> context_;
  Duration time_limit_;
  std::atomic<std::size_t> handed_over_ = 0;
  LoopThread thread_;
  WorkerPool connector_{"connect", Priority::normal, 1};  // posts to that thread, so it ends first
  std::map<Id, std::unique_ptr<Attempt>> dials_;
  std::map<Address, Destination> destinations_;
  std::map<Id, std::unique_ptr<Acceptor>> acceptors_;
};

}  // namespace keelhold
