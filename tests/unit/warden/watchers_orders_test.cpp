// A watcher's key can ask for the status, and for nothing else.

#include "unit/net/loop_helpers.hpp"
#include "unit/warden/seat_rig.hpp"
#include "warden/shell/console.hpp"

namespace keelhold {
namespace {

static_assert(std::variant_size_v<ToWarden> == 4, "a new order needs a case below");

class WatchersOrders : public testing::Test {
 protected:
  // Returns once the warden has read the order, and has had time to act on it.
  void send(const SigningKey& key, const ToWarden& order) {
    using Call = Link<WardenStatus, ToWarden>;
    EventLoop loop;
    Handshaker handshaker;
    ConsoleServer server(loop, *rig.warden, office.public_key(), watcher.public_key(), recycler.public_key());
    Logger logger(LogSource{});
    AlarmLog alarm_log(*rig.warden, logger);
    const auto listener =
        Listener::open(loop, handshaker, any_loopback_port, {fakes::TestCluster::warden_key(0)},
                       [&](Session session) { server.accept(std::move(session)); });
    bool is_up = false;
    bool is_answered = false;
    Call call(loop, handshaker, (*listener)->address(), Credentials{key}, FrameLimits{mib, mib},
              Call::Handlers{.on_up = [&](const PublicKey& /*key*/) { is_up = true; },
                             .on_message = [&](const WardenStatus& /*status*/) { is_answered = true; },
                             .on_down = [](const Error& /*reason*/) {}});
    ASSERT_TRUE(run_until(loop, [&] { return is_up; }));
    ASSERT_TRUE(call.send(order) && call.send(AskStatus{}));
    ASSERT_TRUE(run_until(loop, [&] {
      server.answer(alarm_log);
      return is_answered;
    }));
    rig.run_for(5s);
  }

  const SigningKey office = fakes::test_key("console");
  const SigningKey watcher = fakes::test_key("watcher");
  const SigningKey recycler = fakes::test_key("recycler");
  SeatRig rig{[](WardenSettings& settings) {
    settings.period = 16min;
    settings.fresh_hosts = true;
  }};
};

TEST_F(WatchersOrders, RebuildNothing) {
  rig.run_for(2s);
  const Incarnation first = rig.seated;
  send(watcher, AskRebuild{});
  send(recycler, AskRebuild{});
  EXPECT_EQ(rig.seated, first);
  send(office, AskRebuild{});
  EXPECT_GT(rig.seated, first);
}

TEST_F(WatchersOrders, ConfirmNoDisk) {
  rig.tamper_report = [](Incarnation /*replica*/, ReplicaReport& report) { report.disk.lacks_copies = true; };
  rig.handovers_commit = false;
  rig.run_for(2s);
  send(watcher, ConfirmDisks{});
  send(recycler, ConfirmDisks{});
  EXPECT_FALSE(rig.process_of(rig.seated)->is_disk_confirmed);
  send(office, ConfirmDisks{});
  EXPECT_TRUE(rig.process_of(rig.seated)->is_disk_confirmed);
}

// Whoever names a host's key is given the seat's leases.
TEST_F(WatchersOrders, NameNoHostsKeyAndNeitherDoTheOffices) {
  rig.run_for(2s);
  send(office, AskRebuild{});
  send(recycler, RecyclerReport{});
  const RecyclerReport made{NewHost{0, {7}}};
  send(watcher, made);
  send(office, made);
  EXPECT_EQ(rig.warden->key_of_host(0), PublicKey{});
  send(recycler, made);
  EXPECT_EQ(rig.warden->key_of_host(0), PublicKey{7});
}

}  // namespace
}  // namespace keelhold
