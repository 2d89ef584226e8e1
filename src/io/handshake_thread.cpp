#include "io/handshake_thread.hpp"

#include "io/sockets.hpp"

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
    deadline_.set(loop().now() + Handshaker::deadline);
  }

  const Address& peer() const { return peer_; }

  void connect() {
    auto socket = start_connecting(peer_);
    if (!socket) {
      cannot_connect_ = socket.error();
      return deadline_.set(loop().now());
    }
    deadline_.set(loop().now() + Handshaker::deadline);
    adopt(std::move(*socket));
    watch_->set_reading(false);
    watch_->await_writable();
  }

  void adopt(Descriptor socket) {
    socket_ = std::move(socket);
    watch_.emplace(loop(), socket_.get(), [this] { on_readable(); }, [this] { on_connected(); });
  }

 private:
  EventLoop& loop() { return owner_.thread_.loop(); }

  void on_deadline() {
    if (cannot_connect_) return finish(tl::unexpected(*cannot_connect_));
    // A dial that awaits its turn goes on waiting for as long as others get through.
    const Time patience_ends =
        socket_ ? Time{} : owner_.destinations_.at(peer_).last_success + Handshaker::deadline;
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
    // Made this late so that an empty host, or a connection that stays silent, costs no TLS at all.
    if (!handshake_) handshake_.emplace(owner_.context_, side_, credentials_);
    const auto proved = handshake_->advance(input);
    if (!proved) return finish(tl::unexpected(proved.error()));
    // A whole handshake fits in any socket's buffer.
    const Bytes output = handshake_->take_output();
    if (!output.empty() && send_some(socket_, output).value_or(0) != output.size()) {
      return finish(failure("the other end hung up"));
    }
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
  std::optional<Error> cannot_connect_;
  Timer deadline_;
  Descriptor socket_;
  std::optional<Watch> watch_;
  std::optional<Handshake> handshake_;
};

class HandshakeThread::Acceptor {
 public:
  Acceptor(HandshakeThread& owner, std::shared_ptr<const Descriptor> socket, std::size_t max_unproved,
           std::shared_ptr<const Credentials> credentials, OnDone on_done)
      : owner_(owner),
        socket_(std::move(socket)),
        max_unproved_(max_unproved),
        credentials_(std::move(credentials)),
        on_done_(std::move(on_done)),
        watch_(owner.thread_.loop(), socket_->get(), [this] { accept_some(); }),
        retry_(owner.thread_.loop(), [this] { watch_.set_reading(true); }) {}

 private:
  // Few, so that handshakes under way finish before a crowd of newcomers can push them out.
  static constexpr std::size_t accepts_per_turn = 16;
  static constexpr Duration pause_after_failure = 20ms;

  void accept_some() {
    for (std::size_t count = 0; count < accepts_per_turn; ++count) {
      Address peer;
      auto socket = accept_from(*socket_, peer);
      if (!socket) return pause();
      if (!*socket) return;
      if (unproved_.size() >= max_unproved_) unproved_.erase(unproved_.begin());
      const u64 arrival = arrivals_++;
      auto on_done = [this, arrival](Expected<Session> result) {
        unproved_.erase(arrival);
        on_done_(std::move(result));
      };
      unproved_.try_emplace(arrival, owner_, Side::listener, peer, credentials_, on_done)
          .first->second.adopt(std::move(**socket));
    }
  }

  // Out of descriptors, most likely. The socket stays readable, so going on would spin.
  void pause() {
    watch_.set_reading(false);
    retry_.set(owner_.thread_.loop().now() + pause_after_failure);
  }

  HandshakeThread& owner_;
  std::shared_ptr<const Descriptor> socket_;
  std::size_t max_unproved_;
  std::shared_ptr<const Credentials> credentials_;
  OnDone on_done_;
  Watch watch_;
  Timer retry_;
  std::map<u64, Attempt> unproved_;  // by arrival
  u64 arrivals_ = 0;
};

HandshakeThread::HandshakeThread(std::shared_ptr<const TlsContext> context, Priority priority)
    : context_(std::move(context)), thread_("handshake", priority) {}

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

void HandshakeThread::listen(Id id, std::shared_ptr<const Descriptor> socket, std::size_t max_unproved,
                             std::shared_ptr<const Credentials> credentials, OnDone on_done) {
  thread_.loop().post([this, id, socket = std::move(socket), max_unproved,
                       credentials = std::move(credentials), on_done = std::move(on_done)] {
    acceptors_[id] = std::make_unique<Acceptor>(*this, socket, max_unproved, credentials, on_done);
  });
}

void HandshakeThread::cancel(Id id) {
  thread_.loop().post([this, id] {
    acceptors_.erase(id);
    end_dial(id);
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
