#include "net/mesh.hpp"

#include <sys/socket.h>

#include <deque>
#include <map>

#include "fakes/test_cluster.hpp"
#include "loop_helpers.hpp"
#include "net/connection.hpp"
#include "net/handshaker.hpp"
#include "net/mesh_frames.hpp"
#include "net/sockets.hpp"
#include "net/tls.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;

// Records what a mesh tells its logic, and checks the promises of PeerLogic on the way.
struct Process final : PeerLogic {
  void on_peer_up(PeerId peer, const Lease& lease) override {
    for (const auto& [other, held] : peers) EXPECT_NE(held.terms.key, lease.terms.key);
    EXPECT_TRUE(peers.emplace(peer, lease).second);
    ++ups;
  }
  void on_peer_down(PeerId peer) override { EXPECT_EQ(peers.erase(peer), 1U); }
  void on_peer_message(PeerId peer, PeerMessage message) override {
    EXPECT_TRUE(peers.contains(peer));
    if (!is_bulk(message)) return pieces_before_votes.push_back(pieces.size());
    if (std::holds_alternative<HistoryMessage>(message)) return void(++history_messages);
    pieces.push_back(std::get<Piece>(std::get<RecoveryMessage>(message)).index);
  }
  Time poll() override { return never; }

  void broadcast(u32 index, std::size_t bytes) {
    std::vector<PeerId> all;
    for (const auto& [peer, lease] : peers) all.push_back(peer);
    mesh->send(all, RecoveryMessage{Piece{.index = index, .bytes = Bytes(bytes)}});
  }

  std::unique_ptr<Mesh> mesh;
  std::map<PeerId, Lease> peers;
  std::vector<u32> pieces;
  std::vector<std::size_t> pieces_before_votes;
  std::size_t history_messages = 0;
  std::size_t ups = 0;
};

class Meshes : public testing::Test {
 protected:
  static constexpr u16 listed_port = 7000;

  Cluster make_cluster() const {
    Genesis genesis = TestCluster().cluster().genesis();
    for (Seat seat = 0; seat < genesis.seats.size(); ++seat) {
      genesis.seats[seat].replica_hosts = {{.peers = {ip + seat, listed_port}}};
      genesis.seats[seat].vault_hosts = {};
    }
    return Cluster::from(genesis).value();
  }

  Identity identity(Seat seat, u16 port = listed_port, Role role = Role::replica, Duration life = 10min) {
    const SigningKey key = fresh_key();
    const LeaseTerms terms{.seat = seat,
                           .role = role,
                           .slot = static_cast<u8>(role == Role::door ? port - listed_port : 0),
                           .incarnation = {1},
                           .number = static_cast<u64>(loop.now().time_since_epoch().count()),
                           .key = key.public_key(),
                           .addresses = {{ip + seat, port}},
                           .starts = loop.now(),
                           .expires = loop.now() + life};
    return {key, grant_lease(cluster, TestCluster::warden_key(seat), terms)};
  }

  std::unique_ptr<Process> start(const Identity& who) {
    auto process = std::make_unique<Process>();
    process->mesh = Mesh::open(loop, cluster, who).value();
    process->mesh->start(*process);
    return process;
  }

  static Bytes frame_of_a_piece(std::size_t bytes) {
    return encode_for(
        std::variant<PeerMessage, std::vector<Lease>>(RecoveryMessage{Piece{.bytes = Bytes(bytes)}}),
        this_release().versions.newest);
  }

  // Dials seat 0 by hand.
  Expected<Session> knock(const SigningKey& key, const auto& hello) {
    std::optional<Expected<Session>> result;
    const Dial dial(loop, handshaker, {ip, listed_port},
                    {.key = key, .hello = encode(hello), .callee = PeerAt{0, {ip, listed_port}}},
                    [&](Expected<Session> session) { result = std::move(session); });
    EXPECT_TRUE(run_until(loop, [&] { return result.has_value(); }));
    return std::move(result).value();
  }

  // One end of a connection to seat 0, held by hand.
  struct HeldEnd {
    HeldEnd(EventLoop& loop, Session session)
        : connection(loop, std::move(session), {1 * mib, 1 * mib},
                     {[this](ByteView frame) { messages += frame.empty() ? 0 : 1; },
                      [this](const Error& /*reason*/) { is_closed = true; }}) {}

    std::size_t messages = 0;
    bool is_closed = false;
    Connection connection;
  };

  // For what no Connection would send.
  bool send_output(const Session& session) {
    ByteView unsent = session.tls->output();
    return run_until(loop, [&] {
      unsent = unsent.subspan(send_some(session.socket, unsent).value());
      return unsent.empty();
    });
  }

  u32 ip = private_loopback_ip();
  Cluster cluster = make_cluster();
  LogicLoop loop{"test"};
  Handshaker handshaker;
};

TEST_F(Meshes, ProcessesThatStartTogetherSettleOnOneLinkForEachPair) {
  std::vector<std::unique_ptr<Process>> all;
  for (Seat seat = 0; seat < 4; ++seat) all.push_back(start(identity(seat)));
  ASSERT_TRUE(run_until(loop, [&] {
    for (auto& one : all) one->broadcast(0, 0);
    return std::ranges::all_of(all,
                               [](auto& one) { return one->peers.size() == 3 && one->pieces.size() > 300; });
  }));
  // Two dials may have crossed, and the one that both ends prefer may be the last to end. The links have
  // settled once nobody dials, and each has carried a message both ways since.
  const auto is_linked = [](auto& one) { return one->peers.size() == 3 && !one->mesh->is_dialling(); };
  const auto ups = [&] {
    std::size_t sum = 0;
    for (auto& one : all) sum += one->ups;
    return sum;
  };
  u32 round = 0;
  std::size_t ups_before_round = 0;
  ASSERT_TRUE(run_until(loop, [&] {
    if (!std::ranges::all_of(all, is_linked)) return false;
    if (ups() != std::exchange(ups_before_round, ups())) {
      ++round;
      for (auto& one : all) one->broadcast(round, 0);
    }
    return std::ranges::all_of(all, [&](auto& one) { return std::ranges::count(one->pieces, round) == 3; });
  }));
  const auto settled = all[0]->peers;
  run_for(loop, 4s);  // longer than a link may be silent
  EXPECT_EQ(all[0]->peers, settled);
}

TEST_F(Meshes, SmallAndLargeMessagesKeepTheirOrder) {
  const auto first = start(identity(0));
  const auto second = start(identity(1, listed_port + 1));  // so that only it dials
  ASSERT_TRUE(run_until(loop, [&] { return !second->peers.empty(); }));
  std::vector<u32> sent;
  for (u32 index = 0; index < 3000; ++index) {
    second->broadcast(index, index % 400 < 2 ? 500 * kib : 1 * kib);
    sent.push_back(index);
  }
  ASSERT_TRUE(run_until(loop, [&] { return first->pieces.size() == sent.size(); }));
  EXPECT_EQ(first->pieces, sent);
}

TEST_F(Meshes, APeerThatFloodsIsReadAtAPaceAndLosesNothing) {
  const auto first = start(identity(0));
  const auto second = start(identity(1, listed_port + 1));
  ASSERT_TRUE(run_until(loop, [&] { return !second->peers.empty(); }));
  constexpr u32 messages = 30'000;
  const Time began = loop.now();
  for (u32 index = 0; index < messages; ++index) second->broadcast(index, 0);
  ASSERT_TRUE(run_until(loop, [&] { return first->pieces.size() == messages; }));
  EXPECT_GT(loop.now() - began, 1500ms);
  EXPECT_EQ(first->ups, 1U);
}

TEST_F(Meshes, AnotherSeatsRequestsForHistoryHoldUpItsConnection) {
  for (const Role role : {Role::replica, Role::vault}) {
    const auto server = start(identity(role == Role::vault ? 2 : 0, listed_port + 2, role));
    const auto asker = start(identity(1));
    ASSERT_TRUE(run_until(loop, [&] {
      return asker->mesh->bulk_links() > 0 || (role == Role::vault && !asker->peers.empty());
    }));
    const std::vector peers{asker->peers.begin()->first};
    const Time began = loop.now();
    // What has been read already is delivered, so it is the next message that waits.
    for (u64 query = 0; query < 800; ++query) asker->mesh->send(peers, HistoryMessage{LookUp{query}});
    ASSERT_TRUE(run_until(loop, [&] { return server->history_messages == 800; }));
    asker->broadcast(0, 0);
    ASSERT_TRUE(run_until(loop, [&] { return !server->pieces.empty(); }));
    EXPECT_GT(loop.now() - began, 500ms);
  }
}

TEST_F(Meshes, LargeMessagesAreReadAtAPaceInBytes) {
  const auto first = start(identity(0));
  const auto second = start(identity(1, listed_port + 1));
  ASSERT_TRUE(run_until(loop, [&] { return first->mesh->bulk_links() + second->mesh->bulk_links() == 2; }));
  constexpr u32 messages = 100;
  constexpr u32 most_under_way = 24;  // less than fills the send queue
  const Time began = loop.now();
  u32 sent = 0;
  ASSERT_TRUE(run_until(loop, [&] {
    while (sent < messages && sent < first->pieces.size() + most_under_way)
      second->broadcast(sent++, 500 * kib);
    return first->pieces.size() == messages;
  }));
  EXPECT_GT(loop.now() - began, 2s);
}

TEST_F(Meshes, APeerGainsNothingOnItsPaceByLinkingAnew) {
  const auto process = start(identity(0));
  constexpr u32 links = 10;
  constexpr u32 messages_per_link = 3000;  // less than a link may save up
  const Time began = loop.now();
  for (u32 link = 1; link <= links; ++link) {
    const Identity faulty = identity(1, listed_port + 1);
    Connection connection(loop, knock(faulty.key, faulty.lease).value(), {1 * mib, 1 * mib},
                          {[](ByteView) {}});
    for (u32 count = 0; count < messages_per_link; ++count) connection.send(frame_of_a_piece(0));
    ASSERT_TRUE(run_until(loop, [&] { return process->pieces.size() == link * messages_per_link; }));
  }
  EXPECT_GT(loop.now() - began, 1500ms);
}

TEST_F(Meshes, MessagesThatAreMalformedOrNeverFinishedCountAgainstThePace) {
  const auto process = start(identity(0));
  Bytes stream;
  append_frame(stream, Bytes(limits::peer_message_bytes, 0xff));
  const Time began = loop.now();
  for (std::size_t link = 1; link <= 80; ++link) {
    const Identity faulty = identity(1, listed_port + 1);
    const Session session = knock(faulty.key, faulty.lease).value();
    ASSERT_TRUE(session.tls->encrypt(ByteView(stream).first(stream.size() - link % 2)));
    ASSERT_TRUE(send_output(session));
    shutdown(session.socket.get(), SHUT_WR);
    ASSERT_TRUE(run_until(loop, [&] { return process->ups == link && process->peers.empty(); }));
  }
  EXPECT_GT(loop.now() - began, 2s);
}

// Each record is as much work to open as a small message is.
TEST_F(Meshes, AMessageThatIsCutIntoTinyRecordsIsReadAtAPace) {
  const auto process = start(identity(0));
  const Identity faulty = identity(1, listed_port + 1);
  const Session session = knock(faulty.key, faulty.lease).value();
  Bytes stream;
  append_frame(stream, frame_of_a_piece(30'000));
  // Or it is copied for each record, and under a sanitizer the link is closed for its silence meanwhile.
  session.tls->output().reserve(64 * stream.size());
  for (const u8& byte : stream) ASSERT_TRUE(session.tls->encrypt({&byte, 1}));
  const Time began = loop.now();
  ASSERT_TRUE(send_output(session));
  ASSERT_TRUE(run_until(loop, [&] { return !process->pieces.empty(); }));
  EXPECT_GT(loop.now() - began, 1500ms);
}

TEST_F(Meshes, BulkThatNobodyAskedForIsReadAtASlowerPace) {
  const auto first = start(identity(0));
  const auto second = start(identity(1, listed_port + 1));
  ASSERT_TRUE(run_until(loop, [&] { return first->mesh->bulk_links() + second->mesh->bulk_links() == 2; }));
  constexpr u32 messages = 50;
  constexpr u32 under_way = 8;
  const Time began = loop.now();
  u32 sent = 0;
  ASSERT_TRUE(run_until(loop, [&] {
    while (sent < messages && sent < first->pieces.size() + under_way) second->broadcast(sent++, 1 * mib);
    return first->pieces.size() == messages;
  }));
  EXPECT_GT(loop.now() - began, 2s);
}

TEST_F(Meshes, AVoteOvertakesBulkInBothDirections) {
  const auto first = start(identity(0));
  const auto second = start(identity(1, listed_port + 1));
  ASSERT_TRUE(run_until(loop, [&] { return first->mesh->bulk_links() + second->mesh->bulk_links() == 2; }));
  constexpr u32 pieces = 15'000;  // over a second's worth, at the pace
  for (Process* sender : {first.get(), second.get()}) {
    for (u32 index = 0; index < pieces; ++index) sender->broadcast(index, 0);
    sender->mesh->send_to(sender->peers.begin()->first, OrderingMessage{Commit{}});
  }
  for (const Process* receiver : {first.get(), second.get()}) {
    ASSERT_TRUE(run_until(loop, [&] { return !receiver->pieces_before_votes.empty(); }));
    EXPECT_LT(receiver->pieces_before_votes.front(), pieces);
    EXPECT_TRUE(run_until(loop, [&] { return receiver->pieces.size() == pieces; }));
  }
}

TEST_F(Meshes, OnlyALinkedProcessItselfGetsABulkConnection) {
  const auto process = start(identity(0));
  const Identity linked = identity(1, listed_port + 1);
  HeldEnd link(loop, knock(linked.key, linked.lease).value());
  ASSERT_TRUE(run_until(loop, [&] { return process->ups == 1; }));
  const auto is_heard = [&](const Identity& caller) {
    HeldEnd bulk(loop, knock(caller.key, BulkHello{caller.lease}).value());
    bulk.connection.send(frame_of_a_piece(0));
    EXPECT_TRUE(run_until(loop, [&] {
      link.connection.send({});
      return bulk.is_closed || !process->pieces.empty();
    }));
    return !process->pieces.empty();
  };
  EXPECT_FALSE(knock(fresh_key(), BulkHello{linked.lease}));
  EXPECT_FALSE(is_heard(identity(1, listed_port + 1)));
  EXPECT_TRUE(is_heard(linked));
}

TEST_F(Meshes, ALinkCarriesBulkUntilThePeerItselfAnswersTheSecondCall) {
  const Identity peer = identity(0);
  const Address& address = peer.lease.terms.addresses.peers;
  std::deque<HeldEnd> ends;
  const auto listen_as = [&](const Identity& who) {
    return Listener::open(loop, handshaker, address,
                          {.key = who.key, .hello = encode(who.lease), .callee = PeerAt{0, address}},
                          [&](Session session) { ends.emplace_back(loop, std::move(session)); })
        .value();
  };
  const auto talk_until = [&](const std::function<bool()>& condition) {
    return run_until(loop, [&] {
      for (HeldEnd& end : ends) end.connection.send({});
      return condition();
    });
  };
  auto listener = listen_as(peer);
  const auto process = start(identity(1, listed_port + 1));
  ASSERT_TRUE(talk_until([&] { return ends.size() == 2 && process->mesh->bulk_links() == 1; }));

  listener.reset();
  listener = listen_as(identity(0));
  ends.pop_back();
  ASSERT_TRUE(
      talk_until([&] { return ends.size() >= 2 && (ends[1].is_closed || process->mesh->bulk_links() > 0); }));
  ASSERT_EQ(process->mesh->bulk_links(), 0U);
  process->broadcast(0, 0);
  ASSERT_TRUE(talk_until([&] { return ends.front().messages == 1; }));

  listener.reset();
  const std::size_t calls = ends.size();
  listener = listen_as(peer);
  ASSERT_TRUE(talk_until([&] { return ends.size() > calls && process->mesh->bulk_links() == 1; }));
  process->broadcast(1, 0);
  EXPECT_TRUE(talk_until([&] { return ends.back().messages == 1; }));
  EXPECT_EQ(process->ups, 1U);
}

TEST_F(Meshes, HostsOutsideTheGenesisFindEachOtherThroughAPeer) {
  const auto listed = start(identity(0));
  const auto replica = start(identity(1, listed_port + 1));
  const auto vault = start(identity(2, listed_port + 1, Role::vault));
  EXPECT_TRUE(run_until(loop, [&] { return replica->peers.size() == 2 && vault->peers.size() == 2; }));
}

TEST_F(Meshes, ADoorIsLinkedToReplicasAlone) {
  const auto listed = start(identity(0));
  const auto unlisted = start(identity(1, listed_port + 1));
  // These two are where the genesis file has replicas, so the door dials them.
  const auto vault = start(identity(2, listed_port, Role::vault));
  Identity misplaced = identity(3, listed_port + 1, Role::door);
  misplaced.lease.terms.addresses.peers.port = listed_port;
  misplaced.lease = grant_lease(cluster, TestCluster::warden_key(3), misplaced.lease.terms);
  const auto other_door = start(misplaced);
  const auto door = start(identity(0, listed_port + 2, Role::door));
  ASSERT_TRUE(run_until(loop, [&] { return listed->peers.size() == 4 && unlisted->peers.size() == 4; }));
  const Time enough = loop.now() + 300ms;
  ASSERT_TRUE(run_until(loop, [&] { return loop.now() > enough; }));
  for (const Process* process : {door.get(), other_door.get(), vault.get()}) {
    for (const auto& [peer, lease] : process->peers) EXPECT_EQ(lease.terms.role, Role::replica);
  }
}

TEST_F(Meshes, ASeatsDoorsAreReadNoFasterTogetherThanOneAlone) {
  const auto replica = start(identity(0));
  std::vector<std::unique_ptr<Process>> doors;
  for (u16 slot = 1; slot <= 8; ++slot) doors.push_back(start(identity(1, listed_port + slot, Role::door)));
  const auto is_linked = [](const auto& door) { return !door->peers.empty(); };
  ASSERT_TRUE(
      run_until(loop, [&] { return replica->peers.size() == 8 && std::ranges::all_of(doors, is_linked); }));
  // Any one of them could send this many in its first burst.
  constexpr u32 messages = 6'000;
  const Time began = loop.now();
  for (const auto& door : doors) {
    for (u32 index = 0; index < messages; ++index) door->broadcast(index, 0);
  }
  ASSERT_TRUE(run_until(loop, [&] { return replica->pieces.size() >= 7 * messages; }));
  EXPECT_GT(loop.now() - began, 1200ms);
}

// A faulty warden can sign any number of leases, and each is checked on the thread that votes.
TEST_F(Meshes, ASeatsNewsIsCheckedALittleAtATime) {
  const auto listed = start(identity(0));
  const Identity faulty = identity(3);
  const Identity last = identity(3, listed_port + 2);
  std::vector<Lease> leases;
  while (leases.size() < 300) leases.push_back(identity(3, listed_port + 1).lease);
  leases.push_back(last.lease);
  std::optional<Time> dialled;
  const Address& address = last.lease.terms.addresses.peers;
  const auto listener =
      Listener::open(loop, handshaker, address, {.key = last.key, .callee = PeerAt{3, address}},
                     [&](Session /*session*/) { dialled = dialled.value_or(loop.now()); });
  Connection link(loop, knock(faulty.key, faulty.lease).value(), {1 * mib, 1 * mib}, {[](ByteView) {}});
  const Time told = loop.now();
  link.send(encode(std::variant<PeerMessage, std::vector<Lease>>(leases)));
  ASSERT_TRUE(run_until(loop, [&] {
    link.send({});
    return dialled.has_value();
  }));
  EXPECT_GT(*dialled - told, 1s);
}

TEST_F(Meshes, AProcessThatGoesIsMissedAndItsSuccessorIsLinked) {
  const auto stays = start(identity(0));
  auto goes = start(identity(1));
  ASSERT_TRUE(run_until(loop, [&] { return !stays->peers.empty(); }));
  goes.reset();
  ASSERT_TRUE(run_until(loop, [&] { return stays->peers.empty(); }));
  const Identity successor = identity(1);
  goes = start(successor);
  EXPECT_TRUE(run_until(
      loop, [&] { return !stays->peers.empty() && stays->peers.begin()->second == successor.lease; }));
}

TEST_F(Meshes, ALinkEndsWithItsLeaseThoughThePeerGoesOn) {
  const auto stays = start(identity(0));
  const Identity brief = identity(1, listed_port, Role::replica, 3s);
  const auto overstays = start(brief);
  ASSERT_TRUE(run_until(loop, [&] { return !stays->peers.empty(); }));
  ASSERT_TRUE(run_until(loop, [&] { return loop.now() > brief.lease.terms.expires; }));
  run_for(loop, 10ms);
  EXPECT_TRUE(stays->peers.empty());
  EXPECT_FALSE(knock(brief.key, brief.lease));
}

TEST_F(Meshes, OnlyTheHolderOfAGenuineLiveLeaseGetsIn) {
  const auto process = start(identity(0));
  const Identity honest = identity(1);
  EXPECT_FALSE(knock(fresh_key(), honest.lease));
  EXPECT_FALSE(knock(honest.key, grant_lease(cluster, TestCluster::warden_key(2), honest.lease.terms)));
  const Identity ended = identity(1, listed_port, Role::replica, -1s);
  EXPECT_FALSE(knock(ended.key, ended.lease));
  EXPECT_EQ(process->ups, 0U);
  EXPECT_TRUE(knock(honest.key, honest.lease));
}

// A faulty warden can lease an honest process's address, and whoever is dialled can pass the handshake on.
TEST_F(Meshes, ACallThatIsMeantForAnotherDisplacesNoLink) {
  const auto process = start(identity(0));
  const Identity caller = identity(1);
  const Address own{ip, listed_port};
  const Address other{ip, listed_port + 1};
  for (const Callee& meant :
       std::vector<Callee>{PeerAt{3, own}, PeerAt{0, other}, ListenerAt{own}, HolderOf{}}) {
    std::optional<bool> is_taken;
    const Dial dial(loop, handshaker, own,
                    {.key = caller.key, .hello = encode(caller.lease), .callee = meant},
                    [&](const Expected<Session>& session) { is_taken = session.has_value(); });
    ASSERT_TRUE(run_until(loop, [&] { return is_taken.has_value(); }));
    EXPECT_FALSE(*is_taken);
  }
  EXPECT_EQ(process->ups, 0U);
  EXPECT_TRUE(knock(caller.key, caller.lease));
}

TEST_F(Meshes, ANewWardensFirstProcessEndsEveryLinkOfTheOldWardens) {
  const auto stays = start(identity(0, listed_port, Role::vault));
  const Identity old = identity(1);
  const auto thief = start(old);
  ASSERT_TRUE(run_until(loop, [&] { return !stays->peers.empty(); }));

  Identity heir = identity(1, listed_port + 1);
  LeaseTerms& terms = heir.lease.terms;
  terms.incarnation = start_of_term(1) + 1;
  terms.wardens.list = WardenList{}.with_next(1, TestCluster::later_warden_key(1, 1).public_key());
  for (const u16 index : {0, 1}) {
    terms.wardens.signatures.push_back(
        {index, cluster.sign(TestCluster::operator_key(index), digest_of(terms.wardens.list))});
  }
  heir.lease = grant_lease(cluster, TestCluster::later_warden_key(1, 1), terms);
  const auto successor = start(heir);
  ASSERT_TRUE(run_until(
      loop, [&] { return stays->peers.size() == 1 && stays->peers.begin()->second == heir.lease; }));
  const std::size_t ups = stays->ups;
  const auto again = knock(old.key, old.lease);
  run_for(loop, 100ms);
  EXPECT_EQ(stays->ups, ups);
  EXPECT_EQ(successor->ups, 1U);
}

TEST_F(Meshes, APeerThatProvesItselfFaultyGetsNoOtherLink) {
  const auto process = start(identity(0));
  process->mesh->shun_senders_of(
      [](const LeaseTerms& sender, const PeerMessage& /*message*/) { return sender.seat == 1; });
  const Identity faulty = identity(1);
  HeldEnd link(loop, knock(faulty.key, faulty.lease).value());
  link.connection.send(frame_of_a_piece(1));
  ASSERT_TRUE(run_until(loop, [&] { return link.is_closed; }));
  // The hang-up may overtake the end of the handshake.
  if (auto session = knock(faulty.key, faulty.lease)) {
    HeldEnd again(loop, std::move(*session));
    ASSERT_TRUE(run_until(loop, [&] { return again.is_closed; }));
  }
  EXPECT_EQ(process->ups, 1U);
  EXPECT_TRUE(process->peers.empty() && process->pieces.empty());

  const Identity honest = identity(2);
  HeldEnd other(loop, knock(honest.key, honest.lease).value());
  other.connection.send(frame_of_a_piece(1));
  EXPECT_TRUE(run_until(loop, [&] { return !process->pieces.empty(); }));
}

TEST_F(Meshes, ASilentPeerIsDropped) {
  const auto process = start(identity(0));
  const Identity peer = identity(1);
  const Expected<Session> silent = knock(peer.key, peer.lease);
  EXPECT_TRUE(run_until(loop, [&] { return process->ups == 1 && process->peers.empty(); }));
}

// C17: a hostile seat reaches every vault of a machine at once.
TEST_F(Meshes, AVaultTakesOnlyShorterFrames) {
  const auto vault = start(identity(0, listed_port, Role::vault));
  const Identity peer = identity(1);
  bool closed = false;
  Connection connection(loop, knock(peer.key, peer.lease).value(), {1 * mib, 4 * mib},
                        {[](ByteView /*frame*/) {}, [&](const Error& /*reason*/) { closed = true; }});
  connection.send(frame_of_a_piece(600 * kib));
  ASSERT_TRUE(run_until(loop, [&] { return vault->pieces.size() == 1; }));
  connection.send(frame_of_a_piece(2 * mib));
  EXPECT_TRUE(run_until(loop, [&] { return closed || vault->pieces.size() > 1; }));
  EXPECT_EQ(vault->pieces.size(), 1U);
}

TEST_F(Meshes, ADoorMaySendNothingLongerThanABatch) {
  const auto replica = start(identity(0));
  const Identity door = identity(1, listed_port + 1, Role::door);
  HeldEnd link(loop, knock(door.key, door.lease).value());
  link.connection.send(frame_of_a_piece(limits::batch_bytes));
  ASSERT_TRUE(run_until(loop, [&] { return !replica->pieces.empty(); }));
  link.connection.send(frame_of_a_piece(2 * limits::batch_bytes));
  EXPECT_TRUE(run_until(loop, [&] { return link.is_closed && replica->peers.empty(); }));
  EXPECT_EQ(replica->pieces.size(), 1U);
}

// C32. Three seats' twelve links are sent just over the limit of 64 MiB, and the kernel takes part of that.
TEST_F(Meshes, WhatTheKernelHoldsForVaultsLinksCountsTowardsTheLimit) {
  const auto vault = start(identity(0, listed_port, Role::vault));
  std::deque<Connection> links;
  const auto keep_alive = [&] {
    for (Connection& link : links) link.send({});
  };
  for (u16 number = 0; number < 12; ++number) {
    const Identity faulty = identity(1 + number % 3, listed_port + 1 + number, Role::vault);
    Session session = knock(faulty.key, faulty.lease).value();
    limit_kernel_buffers(session.socket, 4 * kib);
    links
        .emplace_back(loop, std::move(session), FrameLimits{1 * mib, 1 * mib}, FrameHandlers{[](ByteView) {}})
        .set_reading(false);
    ASSERT_TRUE(run_until(loop, [&] { return vault->ups == links.size(); }));
    keep_alive();
  }
  ASSERT_EQ(vault->peers.size(), links.size());
  for (const auto& [peer, lease] : vault->peers) {
    for (int count = 0; count < 6; ++count)
      vault->mesh->send({&peer, 1}, RecoveryMessage{Piece{.bytes = Bytes(950 * kib)}});
  }
  const Time give_up = loop.now() + 15s;  // before the kernel ends a link whose other end reads nothing
  EXPECT_TRUE(run_until(loop, [&] {
    keep_alive();
    return vault->peers.size() < links.size() || loop.now() > give_up;
  }));
  EXPECT_LT(vault->peers.size(), links.size());
}

TEST_F(Meshes, APeerThatSendsGarbageIsDroppedThoughItKeepsTalking) {
  const auto process = start(identity(0));
  const Identity peer = identity(1);
  for (const std::size_t size : {10UL, 1 * mib}) {
    bool closed = false;
    Connection connection(loop, knock(peer.key, peer.lease).value(), {1 * mib, 4 * mib},
                          {[](ByteView /*frame*/) {}, [&](const Error& /*reason*/) { closed = true; }});
    connection.send(Bytes(size, 0xff));
    EXPECT_TRUE(run_until(loop, [&] {
      connection.send({});
      return closed;
    }));
  }
  EXPECT_TRUE(process->pieces.empty());
}

}  // namespace
}  // namespace keelhold
