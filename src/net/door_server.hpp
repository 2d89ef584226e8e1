#pragma once

#include "net/session.hpp"
#include "os/logic_loop.hpp"
#include "protocol/links.hpp"

namespace keelhold {

struct DoorLimits {
  std::size_t threads = 2;
  std::size_t handshake_threads = threads;
  std::size_t connections = 16'000;  // lowered to fit the limit on open files
  std::size_t connections_per_key = 8;
  // Gateways may share a key. So it may have more while its member has fewer than this, and members hold less
  // than half of the door.
  std::size_t connections_per_member = 2000;
  decltype(Credentials::accepts) accepts;  // anybody, unless given
  // If the logic cuts batches on slots of this length, busy callers are read once in each, just before the
  // cut.
  Duration slot{};
};

// The network side of a door. Reading, decoding, encoding and writing happen on its own threads.
// When it is full, the oldest caller that has never been sent an Answer makes room for a new one: a stranger
// if there is any, since a gateway's second connection is idle by design.
class DoorServer final : public CallerLinks {
 public:
  // `loop` outlives the server.
  static Expected<std::unique_ptr<DoorServer>> open(LogicLoop& loop, const Address& address,
                                                    const SigningKey& key, DoorLimits limits = {});
  ~DoorServer() override;

  // Starts taking callers. Both are called on `loop`.
  // `member_of` tells whose a key is, or nothing for a stranger's. Each member answers for its own memory.
  using MemberOf = std::function<std::optional<u32>(const PublicKey&)>;
  void start(CallerLogic& logic, MemberOf member_of = [](const PublicKey& /*key*/) { return std::nullopt; });

  const Address& address() const;

  void send(CallerId caller, FromDoor message) override;
  // What was sent before still goes out if it can at once. on_caller_down() follows, as for any other end.
  void close(CallerId caller) override;
  void rest(CallerId caller, Time until) override;

 private:
  struct State;
  explicit DoorServer(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace keelhold
