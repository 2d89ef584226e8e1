#pragma once

// Between operators' tools and a warden. Every question is answered with the warden's status.

#include <map>

#include "net/link.hpp"
#include "warden/shell/alarm_log.hpp"
#include "warden/warden.hpp"

namespace keelhold {

struct AskStatus {};
struct AskRebuild {};  // answered once the warden has saved it
struct ConfirmDisks {};

using ToWarden = std::variant<AskStatus, AskRebuild, ConfirmDisks, RecyclerReport>;

struct WardenContact {
  Address address;
  PublicKey key{};
};

// Asks all at once, dialling again until `limit`, in which time that the caller stands still does not count.
// Nothing for a warden that has not answered by then.
std::vector<std::optional<WardenStatus>> ask_wardens(const std::vector<WardenContact>& wardens,
                                                     const SigningKey& console_key, const ToWarden& question,
                                                     Duration limit);

// A warden's end.
class ConsoleServer {
 public:
  ConsoleServer(EventLoop& loop, Warden& warden, const PublicKey& console_key,
                const std::optional<PublicKey>& watcher_key,
                const std::optional<PublicKey>& recycler_key = {})
      : loop_(loop),
        warden_(warden),
        console_key_(console_key),
        watcher_key_(watcher_key),
        recycler_key_(recycler_key) {}

  void accept(Session session);
  // After each of the warden's polls.
  void answer(AlarmLog& alarm_log);

 private:
  struct Caller {
    std::unique_ptr<Link<ToWarden, WardenStatus>> link;
    PublicKey key{};
    std::optional<ToWarden> question;
  };

  EventLoop& loop_;
  Warden& warden_;
  PublicKey console_key_;
  std::optional<PublicKey> watcher_key_;
  std::optional<PublicKey> recycler_key_;
  std::map<u64, Caller> callers_;
  u64 last_caller_ = 0;
};

}  // namespace keelhold
