#include "net/handshake_thread.hpp"

#include "net/floods.hpp"
#include "net/sockets.hpp"
#include "net/source_queue.hpp"

namespace keelhold {

// A handshake on a socket, against the deadline. `on_done` must destroy it.
class HandshakeThread::Attempt {
 public:
  Attempt(HandshakeThread& owner, Side side, Address peer, std::shared_ptr<const Credentials> credentials,
          OnDone on_done)
      : owner_(owner),
        side_(side),
        peer_(peer),
        credentials_(std::move(credentials)),
        on_done_(std::move(on_done)),
        deadline_(loop(), [this] { on_deadline(); }) {
    deadline_.set(loop().now() + owner_.time_limit_);
  }

  const Address& peer() const { return peer_; }

  // In a sandbox, connect() waits for the agent, which may be stopped. This thread must go on accepting.
  void connect() {
    deadline_.set(loop().now() + owner_.time_limit_);
    dialling_ = std::make_shared<Attempt*>(this);
    owner_.connector_.submit([&loop = loop(), peer = peer_, dialling = std::weak_ptr(dialling_)] {
      if (dialling.expired()) return;
      loop.post([dialling, socket = std::make_shared<Expected<Descriptor>>(start_connecting(peer))] {
        if (const auto attempt = dialling.lock()) (*attempt)->on_connecting(std::move(*socket));
      });
    });
  }

  void adopt(Descriptor socket) {
    socket_ = std::move(socket);
    watch_.emplace(loop(), socket_.get(), [this] { on_readable(); }, [this] { on_connected(); });
  }

 private:
  EventLoop& loop() { return owner_.thread_.loop(); }

  void on_connecting(Expected<Descriptor> socket) {
    if (!socket) return finish(tl::unexpected(socket.error()));
    adopt(std::move(*socket));
    watch_->set_reading(false);
    watch_->await_writable();
  }

  void on_deadline() {
    // A dial that awaits its turn goes on waiting for as long as others get through.
    const Time patience_ends =
        socket_ || dialling_ ? Time{} : owner_.destinations_.at(peer_).last_success + owner_.time_limit_;
    if (loop().now() < patience_ends) return deadline_.set(patience_ends);
    finish(failure("no answer in time"));
  }

  void on_connected() {
    if (const auto connected = connect_result(socket_); !connected)
      return finish(tl::unexpected(connected.error()));
    watch_->set_reading(true);
    advance({});
  }

  void on_readable() {
    std::array<u8, 4 * kib> input{};
    const auto size = receive_some(socket_, input);
    if (!size) return finish(tl::unexpected(size.error()));
    if (*size > 0) advance({input.data(), *size});
  }

  void advance(ByteView input) {
    // Made this late so that dialling an empty host costs no TLS at all.
    if (!handshake_) handshake_.emplace(owner_.context_, side_, credentials_);
    const auto proved = handshake_->advance(input);
    // A whole handshake fits in any socket's buffer.
    const Bytes output = handshake_->take_output();
    const bool is_sent = output.empty() || send_some(socket_, output).value_or(0) == output.size();
    if (!proved) return finish(tl::unexpected(proved.error()));
    if (!is_sent) return finish(failure("the other end hung up"));
    if (!*proved) return;
    watch_.reset();
    Session session = handshake_->take_session();
    session.socket = std::move(socket_);
    session.peer_address = peer_;
    finish(std::move(session));
  }

  void finish(Expected<Session> result) { std::exchange(on_done_, {})(std::move(result)); }

  HandshakeThread& owner_;
  Side side_;
  Address peer_;
  std::shared_ptr<const Credentials> credentials_;
  OnDone on_done_;
  std::shared_ptr<Attempt*> dialling_;  // set once it has had its turn
  Timer deadline_;
  Descriptor socket_;
  std::optional<Watch> watch_;
  std::optional<Handshake> handshake_;
};

// One listening socket's connections, from their arrival until they have proved a key.
//
// A connection first waits, which costs only its descriptor. Once it has sent something it is given a
// handshake, each source in turn. Both stages are bounded, and make room at the cost of the source that holds
// the most, so a flood displaces only itself. Known sources have stages of their own.
//
// Repeats may come faster than their thread serves them, and a dialler gives up after five seconds. So of
// those, each source's newest goes first.
class HandshakeThread::Acceptor {
 public:
  Acceptor(HandshakeThread& owner, Id id, Listening listening, OnDone on_done)
      : owner_(owner),
        id_(id),
        listening_(std::move(listening)),
        on_done_(std::move(on_done)),
        retry_(loop(), [this] { watch_->set_reading(true); }),
        next_start_(loop(), [this] { start_some(); }) {
    if (!takes_repeats()) watch_.emplace(loop(), listening_.socket->get(), [this] { accept_some(); });
  }

  void add(Descriptor socket, const Address& peer) {
    Stages& stages = listening_.known->contains(peer.ip) ? known_ : strangers_;
    if (stages.waiting.size() >= listening_.places) displace(stages.waiting.oldest_of_heaviest());
    const u64 id = ++last_arrival_;
    Arrival& arrival = *(arrivals_[id] = std::make_unique<Arrival>(stages, peer, std::move(socket)));
    stages.waiting.insert(peer.ip, id);
    arrival.silence.emplace(loop(), arrival.socket.get(), [this, id] { on_first_bytes(id); });
    arrival.deadline.emplace(loop(), [this, id] { turn_away(id); }).set(loop().now() + owner_.time_limit_);
  }

 private:
  // Accepting is much cheaper than a handshake and must keep up, or the kernel drops honest callers too.
  static constexpr std::size_t accepts_per_turn = 64;
  static constexpr std::size_t starts_per_turn = 2;
  // No handshake is displaced sooner. That bounds the CPU which a source can use up by starting handshakes
  // and leaving them open.
  static constexpr Duration least_handshake_time = 250ms;
  static constexpr Duration pause_after_failure = 20ms;

  struct Stages {
    SourceQueue waiting;
    SourceQueue ready;  // those of `waiting` that have sent something
    SourceQueue proving;
  };

  struct Arrival {
    Stages& stages;
    Address peer;
    Descriptor socket;
    std::optional<Watch> silence;
    std::optional<Timer> deadline;
    std::optional<Attempt> handshake;
    Time handshake_began;
  };

  EventLoop& loop() { return owner_.thread_.loop(); }
  bool takes_repeats() const { return listening_.socket == nullptr; }

  void accept_some() {
    for (std::size_t count = 0; count < accepts_per_turn; ++count) {
      Address peer;
      auto socket = accept_from(*listening_.socket, peer);
      if (!socket) return pause();
      if (!*socket) return;
      if (listening_.repeats && listening_.repeats->is_excess(peer.ip, loop().now())) {
        listening_.for_repeats->take_over(id_, std::move(**socket), peer);
      } else {
        add(std::move(**socket), peer);
      }
    }
  }

  void on_first_bytes(u64 id) {
    Arrival& arrival = *arrivals_.at(id);
    if (has_hung_up(arrival.socket)) return turn_away(id);
    arrival.silence.reset();
    arrival.stages.ready.insert(arrival.peer.ip, id);
    next_start_.set(loop().now());
  }

  void start_some() { next_start_.set(std::min(start_some(known_), start_some(strangers_))); }

  // Returns when to go on.
  Time start_some(Stages& stages) {
    for (std::size_t count = 0; count < starts_per_turn && !stages.ready.empty(); ++count) {
      if (stages.proving.size() >= listening_.places) {
        const u64 victim = stages.proving.oldest_of_heaviest();
        const Time has_had_its_time = arrivals_.at(victim)->handshake_began + least_handshake_time;
        if (loop().now() < has_had_its_time) return has_had_its_time;
        displace(victim);
      }
      start(stages.ready.next_in_turn(takes_repeats() ? SourceQueue::Age::newest : SourceQueue::Age::oldest));
    }
    return stages.ready.empty() ? never : loop().now();
  }

  void start(u64 id) {
    Arrival& arrival = *arrivals_.at(id);
    if (has_hung_up(arrival.socket)) return turn_away(id);
    arrival.stages.waiting.erase(arrival.peer.ip, id);
    arrival.stages.ready.erase(arrival.peer.ip, id);
    arrival.stages.proving.insert(arrival.peer.ip, id);
    arrival.deadline.reset();
    arrival.handshake_began = loop().now();
    auto on_done = [this, id, peer = arrival.peer](Expected<Session> result) {
      if (!result) result.error().message.insert(0, to_string(peer) + ": ");
      remove(id);
      next_start_.set(loop().now());
      on_done_(std::move(result));
    };
    arrival.handshake.emplace(owner_, Side::listener, arrival.peer, listening_.credentials, on_done)
        .adopt(std::move(arrival.socket));
  }

  void displace(u64 id) {
    note_displaced_connection(arrivals_.at(id)->peer.ip, loop().now());
    turn_away(id);
  }

  // A repeat that has not been served is still one when it calls again.
  void turn_away(u64 id) {
    if (takes_repeats()) listening_.repeats->on_left(arrivals_.at(id)->peer.ip, loop().now());
    remove(id);
  }

  void remove(u64 id) {
    const auto arrival = std::move(arrivals_.extract(id).mapped());
    for (SourceQueue* stage : {&arrival->stages.waiting, &arrival->stages.ready, &arrival->stages.proving})
      stage->erase(arrival->peer.ip, id);
  }

  // Out of descriptors, most likely. The socket stays readable, so going on would spin.
  void pause() {
    watch_->set_reading(false);
    retry_.set(loop().now() + pause_after_failure);
  }

  HandshakeThread& owner_;
  Id id_;
  Listening listening_;
  OnDone on_done_;
  std::optional<Watch> watch_;
  Timer retry_;
  Timer next_start_;
  Stages known_;
  Stages strangers_;
  std::map<u64, std::unique_ptr<Arrival>> arrivals_;
  u64 last_arrival_ = 0;
};

HandshakeThread::HandshakeThread(std::shared_ptr<const TlsContext> context, Priority priority,
                                 Duration time_limit)
    : context_(std::move(context)), time_limit_(time_limit), thread_("handshake", priority) {}

HandshakeThread::~HandshakeThread() {
  thread_.join();
}

void HandshakeThread::dial(Id id, Address address, Urgency urgency,
                           std::shared_ptr<const Credentials> credentials, OnDone on_done) {
  auto end = [this, id, address, on_done = std::move(on_done)](Expected<Session> result) {
    if (result) destinations_.at(address).last_success = thread_.loop().now();
    end_dial(id);
    on_done(std::move(result));
  };
  thread_.loop().post(
      [this, id, address, urgency, credentials = std::move(credentials), end = std::move(end)] {
        dials_[id] = std::make_unique<Attempt>(*this, Side::dialler, address, credentials, end);
        destinations_[address].waiting[{urgency, id}] = dials_[id].get();
        start_waiting_dials(address);
      });
}

void HandshakeThread::listen(Id id, Listening listening, OnDone on_done) {
  thread_.loop().post([this, id, listening = std::move(listening), on_done = std::move(on_done)] {
    acceptors_[id] = std::make_unique<Acceptor>(*this, id, listening, on_done);
  });
}

void HandshakeThread::cancel(Id id) {
  thread_.loop().post([this, id] {
    acceptors_.erase(id);
    end_dial(id);
  });
}

// What a starved thread has not yet looked at holds descriptors too.
void HandshakeThread::take_over(Id id, Descriptor socket, Address peer) {
  if (handed_over_ >= max_handed_over) return;
  ++handed_over_;
  thread_.loop().post([this, id, peer, held = std::make_shared<Descriptor>(std::move(socket))] {
    --handed_over_;
    if (const auto found = acceptors_.find(id); found != acceptors_.end()) found->second->add(std::move(*held), peer);
  });
}

void HandshakeThread::start_waiting_dials(Address address) {
  Destination& destination = destinations_[address];
  // While urgent dials wait for other addresses, the rest leave the thread to them.
  const auto places = [&] {
    const auto is_urgent = [](const auto& one) { return one.second.is_next_urgent(); };
    return destination.is_next_urgent() || std::ranges::none_of(destinations_, is_urgent) ? dials_per_address
                                                                                          : 1;
  };
  while (!destination.waiting.empty() && destination.active < places()) {
    ++destination.active;
    destination.waiting.extract(destination.waiting.begin()).mapped()->connect();
  }
  if (destination.active == 0) destinations_.erase(address);
}

void HandshakeThread::end_dial(Id id) {
  const auto ended = dials_.extract(id);
  if (ended.empty()) return;
  const Address address = ended.mapped()->peer();
  Destination& destination = destinations_[address];
  auto& waiting = destination.waiting;
  if (waiting.erase({Urgency::urgent, id}) + waiting.erase({Urgency::usual, id}) == 0) --destination.active;
  start_waiting_dials(address);
}

}  // namespace keelhold
