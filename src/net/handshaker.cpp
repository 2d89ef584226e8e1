#include "net/handshaker.hpp"

#include <sys/socket.h>

#include <atomic>

#include "net/handshake_thread.hpp"
#include "net/sockets.hpp"

namespace keelhold {
namespace {

// In each stage before a key is proved.
constexpr std::size_t unproved_connections_max = 512;
// If a loop falls this far behind, sessions are dropped before they use up the process's descriptors.
constexpr std::size_t max_undelivered_sessions = 512;

std::shared_ptr<const Credentials> for_call_to(const Address& address, Credentials credentials) {
  if (!credentials.callee) credentials.callee = ListenerAt{address};
  return std::make_shared<const Credentials>(std::move(credentials));
}

// Brings results from handshake threads to a loop, for as long as somebody there wants them.
class Delivery : public std::enable_shared_from_this<Delivery> {
 public:
  Delivery(EventLoop& loop, HandshakeThread::OnDone on_done) : loop_(&loop), on_done_(std::move(on_done)) {}

  void send(Expected<Session> result) {
    const std::lock_guard lock(mutex_);
    if (loop_ == nullptr || undelivered_ >= max_undelivered_sessions) return;
    ++undelivered_;
    loop_->post([self = shared_from_this(), held = std::make_shared<Expected<Session>>(std::move(result))] {
      --self->undelivered_;
      // A copy, since the handler may cancel.
      if (const auto on_done = self->on_done_) on_done(std::move(*held));
    });
  }

  void cancel() {
    on_done_ = nullptr;
    const std::lock_guard lock(mutex_);
    loop_ = nullptr;
  }

 private:
  std::mutex mutex_;
  EventLoop* loop_;
  HandshakeThread::OnDone on_done_;  // only the loop's thread touches it
  std::atomic<std::size_t> undelivered_ = 0;
};

}  // namespace

struct Handshaker::State {
  std::shared_ptr<const TlsContext> context;
  Duration time_limit;
  std::vector<std::unique_ptr<HandshakeThread>> threads;
  std::atomic<HandshakeThread::Id> next_id = 0;
};

Handshaker::Handshaker(std::size_t threads, Priority priority, Duration time_limit)
    : state_(std::make_unique<State>(std::make_shared<const TlsContext>(), time_limit)) {
  do {
    state_->threads.push_back(std::make_unique<HandshakeThread>(state_->context, priority, time_limit));
  } while (state_->threads.size() < threads);
}

Handshaker::~Handshaker() = default;

struct Dial::State {
  HandshakeThread::Id id = 0;
  HandshakeThread* thread = nullptr;
  std::shared_ptr<Delivery> delivery;
};

Dial::Dial(EventLoop& loop, Handshaker& handshaker, const Address& address, const Credentials& credentials,
           std::function<void(Expected<Session>)> on_done, Urgency urgency)
    : state_(std::make_shared<State>()) {
  const auto& threads = handshaker.state_->threads;
  state_->id = handshaker.state_->next_id++;
  state_->thread = threads[state_->id % threads.size()].get();
  state_->delivery = std::make_shared<Delivery>(loop, std::move(on_done));
  state_->thread->dial(state_->id, address, urgency, for_call_to(address, credentials),
                       [address, delivery = state_->delivery](Expected<Session> result) {
                         if (!result) result.error().message.insert(0, to_string(address) + ": ");
                         delivery->send(std::move(result));
                       });
}

Dial::~Dial() {
  state_->delivery->cancel();
  state_->thread->cancel(state_->id);
}

struct Listener::State {
  Handshaker::State& handshaker;
  HandshakeThread::Id id = 0;
  Address address;
  std::shared_ptr<const Descriptor> socket;
  std::shared_ptr<Delivery> delivery;
  std::shared_ptr<KnownSources> known = std::make_shared<KnownSources>();
  Runtime* log = nullptr;
};

Expected<std::unique_ptr<Listener>> Listener::open(EventLoop& loop, Handshaker& handshaker,
                                                   const Address& address, const Credentials& credentials,
                                                   std::function<void(Session)> on_session,
 std::shared_ptr<RepeatCallers> repeats) {
  raise_open_file_limit();
  auto socket = listen_on(address);
  KEELHOLD_TRY(socket);
  auto state = std::make_shared<State>(
      State{*handshaker.state_, handshaker.state_->next_id++, local_address(*socket)});
  state->socket = std::make_shared<const Descriptor>(std::move(*socket));
  state->delivery = std::make_shared<Delivery>(
      loop, [&log = state->log, on_session = std::move(on_session)](Expected<Session> session) {
        if (session) return on_session(std::move(*session));
        if (log != nullptr)
          log->info("a caller's handshake failed, and others may in the next minute: {}",
                    session.error().message);
      });
  const auto next_complaint = std::make_shared<std::atomic<std::chrono::steady_clock::time_point>>();
  const auto on_done = [delivery = state->delivery, next_complaint](Expected<Session> result) {
    if (!result) {
      const auto now = std::chrono::steady_clock::now();
      auto next = next_complaint->load();
      if (now < next || !next_complaint->compare_exchange_strong(next, now + 1min)) return;
    }
    delivery->send(std::move(result));
  };
  const Handshaker::State& shared = state->handshaker;
  HandshakeThread::Listening listening{.credentials = for_call_to(state->address, credentials),
                                       .known = state->known,
                                       .places = unproved_connections_max / 2,
                                       .repeats = std::move(repeats)};
  if (listening.repeats) {
    auto thread = std::make_shared<HandshakeThread>(shared.context, Priority::background, shared.time_limit);
    thread->listen(state->id, listening, on_done);
    listening.for_repeats = std::move(thread);
  }
  listening.socket = state->socket;
  listening.places = unproved_connections_max / shared.threads.size() + 1;
  for (const auto& thread : shared.threads) thread->listen(state->id, listening, on_done);
  return std::unique_ptr<Listener>(new Listener(std::move(state)));
}

Listener::~Listener() {
  state_->delivery->cancel();
  // Frees the port now. The descriptor closes when the last thread has let go of it.
  shutdown(state_->socket->get(), SHUT_RDWR);
  for (const auto& thread : state_->handshaker.threads) thread->cancel(state_->id);
}

void Listener::log_failures_to(Runtime& log) {
  state_->log = &log;
}

void Listener::reserve_room_for(IpAddress ip) {
  state_->known->add(ip);
}

const Address& Listener::address() const {
  return state_->address;
}

}  // namespace keelhold
