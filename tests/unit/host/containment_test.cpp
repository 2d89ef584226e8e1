// The limits that the agent enforces itself: a process's network, its disk and its processors.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>

#include "host/meter.hpp"
#include "host/network_rules.hpp"
#include "net/sockets.hpp"
#include "os/cluster_files.hpp"
#include "os/seal.hpp"
#include "os/threads.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

constexpr int worked = 0;
constexpr int refused = 3;
constexpr Address any_loopback_port{0x7f000001, 0};

class Containment : public testing::Test {
 protected:
  void SetUp() override {
    if (sandbox_.missing()) GTEST_SKIP() << "THIS SYSTEM OFFERS NO SANDBOX";
  }

  // An agent is not root, and root could see more of a process than it can.
  static void without_privileges(const std::function<void()>& body) {
    const auto run = [&] {
      constexpr uid_t nobody = 65534;
      if (::getuid() == 0 && (::setgid(nobody) != 0 || ::setuid(nobody) != 0)) return 1;
      ::prctl(PR_SET_DUMPABLE, 1);
      body();
      return HasFailure() ? 1 : 0;
    };
    EXPECT_EXIT(std::_Exit(run()), testing::ExitedWithCode(0), "");
  }

  // Calls `prepare` while the intruder waits, as an agent does when it grants a lease.
  Inmate start(const std::string& deed, const std::string& target, Cell cell,
               const std::function<void(const Inmate&)>& prepare) {
    const CellStream& stream = stream_.emplace(CellStream::open().value());
    cell.input = cell.output = stream.inside.get();
    Inmate inmate = sandbox_.start(image_, {deed, target}, cell).value();
    char sign = 0;
    EXPECT_EQ(::read(stream.outside.get(), &sign, 1), 1);
    prepare(inmate);
    EXPECT_EQ(::write(stream.outside.get(), &sign, 1), 1);
    return inmate;
  }

  int use_port(const std::string& how, u16 port, const std::vector<PortRange>& destinations,
               const std::vector<PortRange>& listeners) {
    NetworkGuard guard = NetworkGuard::make().value();
    const Inmate inmate = start(how, std::to_string(port), {.network = &guard},
                                [&](const Inmate& /*inmate*/) { guard.allow(destinations, listeners); });
    EXPECT_TRUE(inmate.child.wait(60s));
    const int status = inmate.child.reap();
    EXPECT_EQ(guard.take_refusal().has_value(), status == refused);
    return status;
  }

  // Why the meter killed it, or nothing if it is still running after `wait`.
  std::string occupy(const std::string& how, const ResourceLimits& limits, Duration wait = 30s) {
    const Scratch disk;
    std::optional<Meter> meter;
    const Inmate inmate = start("occupy-" + how, disk.path, {.disk = disk.path}, [&](const Inmate& started) {
      meter = Meter::start(started, disk.path, limits).value();
    });
    const bool ended = inmate.child.wait(wait);
    inmate.kill();
    inmate.root().wait(60s);
    return ended ? meter->verdict().value_or("it ended by itself") : "";
  }

  Image image_{"/intruder", {}, load_file(INTRUDER_PROGRAM, 64 * mib).value()};
  Sandbox sandbox_;
  std::optional<CellStream> stream_;  // of the latest intruder
};

TEST_F(Containment, AProcessConnectsAndListensOnlyWhereItMay) {
  if (const auto tried = NetworkGuard::try_out(); !tried) GTEST_SKIP() << tried.error().message;
  without_privileges([&] {
    const Descriptor service = listen_on(any_loopback_port).value();
    const Address at = local_address(service);
    EXPECT_EQ(use_port("connect", at.port, {{at}}, {}), worked);
    EXPECT_EQ(use_port("connect", at.port, {}, {{at}}), refused);
    EXPECT_EQ(use_port("connect", at.port, {{{at.ip.v4() + 1, at.port}}}, {}), refused);
    EXPECT_EQ(use_port("connect", at.port, {{{at.ip, static_cast<u16>(at.port - 2)}, 2}}, {}), refused);

    const Address unused = local_address(listen_on(any_loopback_port).value());
    EXPECT_EQ(use_port("listen", unused.port, {}, {{unused}}), worked);
    EXPECT_EQ(use_port("listen", unused.port, {{unused}}, {}), refused);
    EXPECT_EQ(use_port("listen", 0, {}, {{unused}}), refused) << "without binding";
  });
}

TEST_F(Containment, IPv6IsGuardedAlike) {
  if (const auto tried = NetworkGuard::try_out(); !tried) GTEST_SKIP() << tried.error().message;
  const auto service = listen_on(parse_address("[::1]:0").value());
  if (!service) GTEST_SKIP() << service.error().message;
  without_privileges([&] {
    const Address at = local_address(*service);
    EXPECT_EQ(use_port("connect-v6", at.port, {{at}}, {}), worked);
    EXPECT_EQ(use_port("connect-v6", at.port, {{{any_loopback_port.ip, at.port}}}, {}), refused);
    EXPECT_EQ(use_port("connect-mapped", at.port, {{at}}, {}), refused);
  });
}

// A stop signal makes the kernel repeat a call that waits for the guard.
TEST_F(Containment, ARepeatedCallGetsItsFirstAnswer) {
  if (const auto tried = NetworkGuard::try_out(); !tried) GTEST_SKIP() << tried.error().message;
  without_privileges([&] {
    const Descriptor service = listen_on(any_loopback_port).value();
    EXPECT_EQ(use_port("connect-twice", local_address(service).port, {{local_address(service)}}, {}), worked);
    const Address unused = local_address(listen_on(any_loopback_port).value());
    EXPECT_EQ(use_port("listen-twice", unused.port, {}, {{unused}}), worked);
  });
}

TEST_F(Containment, AProcessCannotKeepItsPortFromItsSuccessor) {
  if (const auto tried = NetworkGuard::try_out(); !tried) GTEST_SKIP() << tried.error().message;
  without_privileges([&] {
    const Address own = local_address(listen_on(any_loopback_port).value());
    NetworkGuard guard = NetworkGuard::make().value();
    const Inmate inmate = start("leave-connection", std::to_string(own.port), {.network = &guard},
                                [&](const Inmate& /*inmate*/) { guard.allow({}, {{own}}); });
    stream_->inside = {};
    char listening = 0;
    ASSERT_EQ(::read(stream_->outside.get(), &listening, 1), 1);
    const Descriptor accomplice = start_connecting(own).value();
    ASSERT_TRUE(inmate.root().wait(60s) && inmate.child.wait(60s));
    EXPECT_EQ(inmate.child.reap(), worked);
    EXPECT_TRUE(listen_on(own));
  });
}

// The end that shuts down first is remembered for a minute, however it is closed afterwards.
TEST_F(Containment, AProcessCannotKeepItsPortWithAConnectionThatHasEnded) {
  if (const auto tried = NetworkGuard::try_out(); !tried) GTEST_SKIP() << tried.error().message;
  without_privileges([&] {
    const Address own = local_address(listen_on(any_loopback_port).value());
    NetworkGuard guard = NetworkGuard::make().value();
    const Inmate inmate = start("end-connection", std::to_string(own.port), {.network = &guard},
                                [&](const Inmate& /*inmate*/) { guard.allow({}, {{own}}); });
    stream_->inside = {};
    char listening = 0;
    ASSERT_EQ(::read(stream_->outside.get(), &listening, 1), 1);
    Descriptor accomplice = start_connecting(own).value();
    pollfd ended{accomplice.get(), POLLRDHUP};
    ASSERT_EQ(::poll(&ended, 1, 60'000), 1);
    accomplice = {};
    ASSERT_TRUE(inmate.root().wait(60s) && inmate.child.wait(60s));
    EXPECT_EQ(inmate.child.reap(), worked);
    EXPECT_TRUE(listen_on(own));
  });
}

// C30: so the kernel keeps nothing that was unsent.
TEST_F(Containment, WhatAProcessClosesIsReset) {
  if (const auto tried = NetworkGuard::try_out(); !tried) GTEST_SKIP() << tried.error().message;
  without_privileges([&] {
    const Address own = local_address(listen_on(any_loopback_port).value());
    NetworkGuard guard = NetworkGuard::make().value();
    const Inmate inmate = start("leave-connection", std::to_string(own.port), {.network = &guard},
                                [&](const Inmate& /*inmate*/) { guard.allow({}, {{own}}); });
    stream_->inside = {};
    char listening = 0;
    ASSERT_EQ(::read(stream_->outside.get(), &listening, 1), 1);
    const Descriptor caller = start_connecting(own).value();
    pollfd ended{caller.get(), POLLRDHUP};
    ASSERT_EQ(::poll(&ended, 1, 60'000), 1);
    EXPECT_NE(ended.revents & POLLERR, 0);
    ASSERT_TRUE(inmate.root().wait(60s) && inmate.child.wait(60s));
    EXPECT_EQ(inmate.child.reap(), worked);
  });
}

TEST_F(Containment, AProcessCannotKeepOthersFromTheGenesisFile) {
  without_privileges([&] {
    const Scratch home;
    const std::filesystem::path genesis = home.path / "genesis";
    ASSERT_TRUE(store_file(genesis, bytes_of("genesis"), Readers::everyone));
    const Inmate inmate = start("lease", genesis, {.genesis = genesis}, [&](const Inmate& /*inmate*/) {
      EXPECT_TRUE(Descriptor(::open(genesis.c_str(), O_RDONLY | O_NONBLOCK)));
    });
    inmate.kill();
    inmate.root().wait(60s);
  });
}

TEST_F(Containment, AProcessCannotUseUpTheHostsLocalPorts) {
  if (const auto tried = NetworkGuard::try_out(); !tried) GTEST_SKIP() << tried.error().message;
  without_privileges([&] {
    const Address unused = local_address(listen_on(any_loopback_port).value());
    NetworkGuard guard = NetworkGuard::make().value();
    const Inmate inmate = start("local-ports", std::to_string(unused.port), {.network = &guard},
                                [&](const Inmate& /*inmate*/) { guard.allow({{unused, 2}}, {}); });
    ASSERT_TRUE(inmate.child.wait(120s));
    ASSERT_EQ(inmate.child.reap(), worked) << "another destination has ports of its own";
    int calls = 0;
    ASSERT_EQ(::read(stream_->outside.get(), &calls, sizeof calls), 4);
    EXPECT_GE(calls, NetworkGuard::connections_at_once);
    EXPECT_LT(calls, 3 * NetworkGuard::connections_at_once);
  });
}

TEST_F(Containment, ASealedProcessHasOnlyItsSpareEpollInstances) {
  for (const int instances : {spare_epoll_instances, spare_epoll_instances + 1}) {
    const Inmate inmate = start("watch", std::to_string(instances), {}, [](const Inmate& /*inmate*/) {});
    ASSERT_TRUE(inmate.child.wait(60s));
    EXPECT_EQ(inmate.child.reap(), instances > spare_epoll_instances ? refused : worked);
  }
}

TEST_F(Containment, AProcessWithinItsDiskLimitsIsLeftAlone) {
  without_privileges([&] { EXPECT_EQ(occupy("many", {.disk = 5'000'000, .files = 101}, 2500ms), ""); });
}

TEST_F(Containment, AProcessThatFillsItsDiskIsKilledHoweverItHidesItsFiles) {
  without_privileges([&] {
    const auto says = [](const std::string& verdict, const char* words) {
      return testing::AssertionResult(verdict.find(words) != std::string::npos) << verdict;
    };
    EXPECT_TRUE(says(occupy("many", {.files = 100}), "max_files"));
    EXPECT_TRUE(says(occupy("plain", {.disk = 1'000'000}), "max_disk"));
    EXPECT_TRUE(says(occupy("delete", {.disk = 1'000'000}), "max_disk"));
    EXPECT_TRUE(says(occupy("rename", {.disk = 1'000'000}), "its files"));
    EXPECT_TRUE(says(occupy("exit-first-thread", {.disk = 1'000'000}), "hides"));
  });
}

TEST_F(Containment, AProcessGetsOnlySomeProcessorsAndItsInitAll) {
  const auto processors_of = [](pid_t pid) {
    cpu_set_t allowed;
    return ::sched_getaffinity(pid, sizeof allowed, &allowed) == 0 ? std::size_t(CPU_COUNT(&allowed)) : 0;
  };
  const std::size_t all = available_cores();
  for (const auto& [most, expected] : {std::pair<u32, std::size_t>{1, 1}, {0, all > 2 ? all - 1 : all}}) {
    const Inmate inmate = start("hoard", "memory", {}, [&](const Inmate& started) {
      EXPECT_TRUE(started.limit({.processors = most}));
      EXPECT_EQ(processors_of(started.pid()), expected);
      EXPECT_EQ(processors_of(started.root().pid()), all);
    });
    EXPECT_TRUE(inmate.child.wait(60s));
  }
}

TEST(NetworkRules, ARoleReachesItsPeersAndNoAgent) {
  const Address peers{1, 7101}, door{1, 7102}, vault{2, 7101}, added{3, 7101};
  const Genesis genesis{.seats = {{.replica_hosts = {{peers, door}}, .vault_hosts = {vault}}}};
  const auto reaches = [&](Role role, const Address& address) {
    const AgentConfig config{.role = role, .network = {.more_vaults = {added}}};
    return std::ranges::any_of(allowed_destinations(genesis, config),
                               [&](const PortRange& range) { return range.contains(address); });
  };
  for (const Role role : {Role::replica, Role::vault}) {
    for (const Address& address : {peers, vault, added, Address{2, 7102}})
      EXPECT_TRUE(reaches(role, address)) << to_string(address);
    for (const Address& address :
         {door, Address{1, 7100}, Address{2, 7100}, Address{2, 7103}, Address{5, 7101}})
      EXPECT_FALSE(reaches(role, address)) << to_string(address);
  }
}

TEST(NetworkRules, ARoleReachesExactlyTheRolesThatItMayLinkTo) {
  const std::map<Role, Address> peers{
      {Role::replica, {1, 7101}}, {Role::vault, {2, 7101}}, {Role::door, {3, 7101}}};
  const Genesis genesis{.seats = {{.replica_hosts = {{peers.at(Role::replica)}},
                                   .vault_hosts = {peers.at(Role::vault)},
                                   .door_hosts = {{peers.at(Role::door)}}}}};
  for (const auto& [role, own] : peers) {
    const std::vector<PortRange> allowed = allowed_destinations(genesis, {.role = role});
    for (const auto& [other, address] : peers) {
      EXPECT_EQ(std::ranges::count(allowed, address, &PortRange::first) > 0, may_link(role, other))
          << name_of(role) << " to " << name_of(other);
    }
  }
}

}  // namespace
}  // namespace keelhold
