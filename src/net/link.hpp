#pragma once

#include "net/connection.hpp"
#include "net/handshaker.hpp"

namespace keelhold {

// A connection that carries encoded messages. Destroying it hangs up, or gives up dialling.
template <class Incoming, class Outgoing>
class Link {
 public:
  // Called on the loop, never from a constructor or from send(). Any of them may destroy the link.
  struct Handlers {
    std::function<void(const PublicKey& peer_key)> on_up;  // only for a link that was dialled
    std::function<void(Incoming message)> on_message;
    std::function<void(const Error& reason)> on_down;  // the last call; also when dialling fails
  };

  // Dials once.
  Link(EventLoop& loop, Handshaker& handshaker, const Address& address, const Credentials& credentials,
       FrameLimits limits, Handlers handlers, Urgency urgency = Urgency::usual)
      : handlers_(std::make_shared<Handlers>(std::move(handlers))) {
    dial_.emplace(
        loop, handshaker, address, credentials,
        [this, &loop, limits](Expected<Session> session) {
          if (!session) return go_down(session.error());
          const PublicKey peer_key = session->peer_key;
          attach(loop, std::move(*session), limits);
          if (const auto held = handlers_; held->on_up) held->on_up(peer_key);
        },
        urgency);
  }

  // Takes over what a Listener accepted, and is up from the start.
  Link(EventLoop& loop, Session session, FrameLimits limits, Handlers handlers)
      : handlers_(std::make_shared<Handlers>(std::move(handlers))) {
    attach(loop, std::move(session), limits);
  }

  bool is_up() const { return connection_.has_value(); }
  // As TCP has measured it, so without the other process's queues. Zero unless the link is up.
  Duration round_trip() const { return connection_ ? connection_->totals().round_trip : Duration{}; }

  // False, and the message is lost, if the link is not up, its send queue is full, or its version has no such
  // message.
  bool send(const Outgoing& message) {
    return connection_ && exists_in(message, version_) && connection_->send(encode_for(message, version_));
  }

 private:
  void attach(EventLoop& loop, Session session, FrameLimits limits) {
    version_ = session.version;
    connection_.emplace(loop, std::move(session), limits,
                        FrameHandlers{[this, limits](ByteView frame) { on_frame(frame, limits); },
                                      [this](const Error& reason) { go_down(reason); }});
  }

  // The codec alone would let the longest frame take 64 times its size. No honest one that is long comes
  // near.
  void on_frame(ByteView frame, FrameLimits limits) {
    Incoming message{};
    codec::Reader reader(
        frame, std::min(codec::Reader(frame).memory_left(), 4 * limits.frame_bytes + 1 * mib), version_);
    if (!reader.read(message) || !reader.at_end()) return go_down({"malformed encoding"});
    if (const auto held = handlers_; held->on_message) held->on_message(std::move(message));
  }

  void go_down(const Error& reason) {
    connection_.reset();
    if (const auto held = handlers_; held->on_down) held->on_down(reason);
  }

  std::shared_ptr<const Handlers> handlers_;  // shared, so that a handler outlives a link that it destroys
  std::optional<Dial> dial_;
  std::optional<Connection> connection_;
  codec::Version version_ = codec::first_version;
};

}  // namespace keelhold
