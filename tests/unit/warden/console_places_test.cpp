// The office and the watchers each have their own places at a warden.

#include <deque>

#include "unit/net/loop_helpers.hpp"
#include "unit/warden/seat_rig.hpp"
#include "warden/shell/console.hpp"

namespace keelhold {
namespace {

TEST(ConsolePlaces, WatchersDisplaceOnlyEachOther) {
  using Call = Link<WardenStatus, ToWarden>;
  const SigningKey office = fakes::test_key("console");
  const SigningKey watcher = fakes::test_key("watcher");
  const SeatRig rig;
  EventLoop loop;
  Handshaker handshaker;
  ConsoleServer server(loop, *rig.warden, office.public_key(), watcher.public_key());
  Logger logger(LogSource{});
  AlarmLog alarm_log(*rig.warden, logger);
  std::size_t accepted = 0;
  const auto listener = Listener::open(loop, handshaker, any_loopback_port,
                                       {fakes::TestCluster::warden_key(0)}, [&](Session session) {
                                         ++accepted;
                                         server.accept(std::move(session));
                                       });
  std::deque<Call> calls;
  std::set<std::size_t> closed;
  bool is_answered = false;
  const auto connects = [&](const SigningKey& key) {
    calls.emplace_back(
        loop, handshaker, (*listener)->address(), Credentials{key}, FrameLimits{mib, mib},
        Call::Handlers{
            .on_up = [](const PublicKey& /*key*/) {},
            .on_message = [&](const WardenStatus& /*status*/) { is_answered = true; },
            .on_down = [&, call = calls.size()](const Error& /*reason*/) { closed.insert(call); }});
    return run_until(loop, [&] { return accepted == calls.size(); });
  };

  ASSERT_TRUE(connects(office));
  while (closed.empty() && calls.size() < 500) ASSERT_TRUE(connects(watcher));
  ASSERT_TRUE(run_until(loop, [&] { return closed.contains(0) || closed.contains(1); }));
  ASSERT_FALSE(closed.contains(0));
  ASSERT_TRUE(calls.front().send(AskStatus{}));
  EXPECT_TRUE(run_until(loop, [&] {
    server.answer(alarm_log);
    return is_answered;
  }));
}

}  // namespace
}  // namespace keelhold
