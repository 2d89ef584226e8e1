// The checks that lie between a replica's parts: its links, its log, its start and its door.

#include <gtest/gtest.h>

#include "base/overloaded.hpp"
#include "fakes/delegations.hpp"
#include "protocol/query_source.hpp"
#include "storage/fork_notice.hpp"
#include "unit/replica/lone_replica.hpp"

namespace keelhold {
namespace {

struct OneReplica : testing::Test, LoneReplica {
  bool has_prepared(const Ballot& ballot) const {
    return std::ranges::count(peers.sent<OrderingMessage, Prepare>(), ballot, &Prepare::ballot) > 0;
  }
  bool is_silent() const { return peers.sent<OrderingMessage, Progress>().empty(); }

  Ballot lock(Height height) {
    const Ballot ballot = propose(height);
    for (const Seat seat : others)
      deliver(member(seat), Prepare{ballot, endorse(member(seat), ballot).signature});
    return ballot;
  }

  Request payment() { return keys.request(0, {MakeTransfer{0, 1, 5}}); }

  bool is_in_own_lane(const Request& request) const {
    return std::ranges::any_of(peers.sent<OrderingMessage, SharedBatch>(), [&](const SharedBatch& batch) {
      return std::ranges::count(batch->requests(), request_digest(request), request_digest) > 0;
    });
  }

  bool has_vouched_for(const Request& request) const {
    std::set<Digest> listed;
    for (const SharedSummary& summary : peers.sent<OrderingMessage, SharedSummary>()) {
      for (const LaneAck& lane : summary->summary.lanes)
        listed.insert(lane.digests.begin(), lane.digests.end());
    }
    return std::ranges::any_of(peers.sent<OrderingMessage, SharedBatch>(), [&](const SharedBatch& batch) {
      return listed.contains(batch->digest()) &&
             std::ranges::count(batch->requests(), request_digest(request), request_digest) > 0;
    });
  }

  template <class Query>
  Query signed_by(const SigningKey& key, Query query) const {
    query.signature = cluster.sign(key, query_digest(query));
    return query;
  }
};

TEST_F(OneReplica, CommitsOnlyOnceItsLockIsOnTheDisk) {
  runtime->stall_log(1s);
  lock(Height{1});
  settle(500ms);
  EXPECT_TRUE((peers.sent<OrderingMessage, Commit>().empty()));
  settle(1s);
  EXPECT_FALSE((peers.sent<OrderingMessage, Commit>().empty()));
}

TEST_F(OneReplica, KeepsItsVotesThroughCheckpointsAndPowerCuts) {
  const Height checkpoint{cluster.genesis().checkpoint_blocks};
  while (replica->report().executed + 1 < checkpoint) execute({payment()});
  const Ballot locked = lock(checkpoint + 1);
  ASSERT_TRUE(has_prepared(locked));
  execute({payment()});
  settle(1s);
  resume();
  resume();
  ASSERT_EQ(replica->phase(), ReplicaPhase::voting);
  EXPECT_EQ(replica->report().executed, checkpoint);
  EXPECT_FALSE(has_prepared(propose(checkpoint + 1, 2)));
  for (const Seat seat : others) deliver(member(seat), Progress{{}, {}, true, View{2}});
  const Lock shown = peers.sent<OrderingMessage, SignedViewChange>().at(0).change.locks.at(0);
  EXPECT_EQ(ballot_of(shown.view, shown.block), locked);
}

TEST_F(OneReplica, NeverVotesAgainOnceItHasLostItsLog) {
  for (const std::string& name : files.names())
    ASSERT_TRUE(!name.starts_with(log_prefix) || (files.remove(name) && files.sync_names()));
  for (int start = 0; start < 2; ++start) {
    resume();
    for (const Seat seat : others) deliver(member(seat), Standing{});
    EXPECT_EQ(replica->phase(), ReplicaPhase::unfit);
    EXPECT_TRUE(is_silent());
  }
}

TEST(OneReplicaOnAWrongDisk, NeverVotes) {
  const auto phase_after = [](const std::function<void(LoneReplica&)>& resume) {
    LoneReplica lone;
    resume(lone);
    return lone.replica->phase();
  };
  const auto with_log_of_another_cluster = [](LoneReplica& lone) {
    FrameBuilder frame(1, 0);
    frame.add(LogStart{Digest{1}, LoneReplica::own_seat, lone.incarnation});
    const Bytes bytes = frame.finish();
    lone.files.put(lone.files.names().back(), Bytes(bytes.begin(), bytes.end()));
    lone.resume();
  };
  const auto without_log = [](LoneReplica& lone) {
    for (const std::string& name : lone.files.names())
      ASSERT_TRUE(!name.starts_with(log_prefix) || (lone.files.remove(name) && lone.files.sync_names()));
    lone.resume();
  };
  EXPECT_EQ(phase_after([](LoneReplica& lone) { lone.resume(); }), ReplicaPhase::voting);
  EXPECT_EQ(phase_after([](LoneReplica& lone) { lone.resume(lone.member(6)); }), ReplicaPhase::unfit);
  EXPECT_EQ(phase_after([](LoneReplica& lone) { lone.resume(lone.successor(1)); }), ReplicaPhase::unfit);
  EXPECT_EQ(phase_after(with_log_of_another_cluster), ReplicaPhase::unfit);
  EXPECT_EQ(phase_after(without_log), ReplicaPhase::unfit);
  // The disk's lease is its own, and only the log is not.
  for (const bool is_other_seats : {false, true}) {
    const auto with_anothers_log = [&](LoneReplica& lone) {
      FrameBuilder frame(1, 0);
      frame.add(LogStart{lone.cluster.id(), is_other_seats ? Seat{6} : LoneReplica::own_seat,
                         lone.incarnation + (is_other_seats ? 0 : 1)});
      const Bytes bytes = frame.finish();
      lone.files.put(lone.files.names().back(), Bytes(bytes.begin(), bytes.end()));
      lone.resume();
    };
    EXPECT_EQ(phase_after(with_anothers_log), ReplicaPhase::unfit);
  }
}

TEST_F(OneReplica, DoesNotVoteFromAStateBeforeTheOneThatItsVotesReferTo) {
  execute({payment()});
  settle(1s);
  resume();
  ASSERT_EQ(replica->report().executed, Height{1});
  const std::vector<std::string> names = files.names();
  for (const std::string& name : std::span(names).first(names.size() - 1))
    ASSERT_TRUE(!name.starts_with(log_prefix) || (files.remove(name) && files.sync_names()));
  resume();
  EXPECT_EQ(replica->report().executed, Height{0});
  EXPECT_TRUE(is_silent());
}

TEST_F(OneReplica, KeepsInItsLogTheVotesThatWaitForTheirState) {
  execute({payment()});
  const Ballot locked = lock(Height{2});
  settle(1s);
  resume();
  std::map<std::string, Bytes> older;
  const std::vector<std::string> names = files.names();
  for (const std::string& name : std::span(names).first(names.size() - 1)) {
    if (!name.starts_with(log_prefix)) continue;
    older[name] = *files.peek(name);
    ASSERT_TRUE(files.remove(name) && files.sync_names());
  }
  resume();
  ASSERT_EQ(replica->report().executed, Height{0});
  for (const auto& [name, bytes] : older) files.put(name, bytes);
  resume();
  for (const Seat seat : others) deliver(member(seat), Progress{{}, {}, true, View{2}});
  const Lock shown = peers.sent<OrderingMessage, SignedViewChange>().at(0).change.locks.at(0);
  EXPECT_EQ(ballot_of(shown.view, shown.block), locked);
}

TEST_F(OneReplica, ReplaysNoBatchThatHasChangedInAnOlderLogFile) {
  const Request request = payment();
  execute({request});
  settle(1s);
  resume();
  const Bytes order = encode(std::get<GatewayRequest>(request).command);
  for (const std::string& name : files.names()) {
    Bytes bytes = *files.peek(name);
    if (const auto found = std::ranges::search(bytes, order)) found.back() ^= 1;
    files.put(name, bytes);
  }
  resume();
  EXPECT_EQ(replica->report().executed, Height{0});
}

TEST_F(OneReplica, HearsOnlyReplicasUnderLiveLeases) {
  const Block block = next_block({payment()});
  for (const Identity& peer : {expiring(4), member(5)}) deliver(peer, Standing{});
  settle(short_lease);
  Identity informed = member(2);
  informed.lease.terms.wardens = keys.replace_warden(5);
  informed.lease = grant_lease(cluster, keys.warden_key(2), informed.lease.terms);
  for (const Identity& peer : {informed, member(0), vault(3), expiring(4), member(5), successor(5)})
    deliver(peer, Blocks{{block}});
  EXPECT_EQ(replica->report().executed, Height{0});
  deliver(member(6), Blocks{{block}});
  EXPECT_EQ(replica->report().executed, block.height);
}

TEST_F(OneReplica, ExecutesAnAttestedBlockOnlyOnTheWordOfFPlusOneSeats) {
  const Block block = next_block({payment()});
  for (const Seat seat : std::span(others).first(f + 1)) {
    EXPECT_EQ(replica->report().executed, Height{0});
    deliver(member(seat), Attestation{{.height = {5}}, block});
  }
  EXPECT_EQ(replica->report().executed, block.height);
}

TEST_F(OneReplica, AnswersNothingOnALinkThatOutlivesItsLease) {
  deliver(expiring(4), Standing{});
  settle(short_lease);
  deliver(expiring(4), Standing{});
  EXPECT_EQ((peers.sent<RecoveryMessage, Echo>().size()), 1U);
}

TEST_F(OneReplica, HaltsOnceFPlusOneSeatsAttestAnotherState) {
  const BlockHeader other{.journal_size = 99};
  for (const Seat seat : std::span(others).first(f + 1)) {
    EXPECT_FALSE(runtime->halted());
    deliver(member(seat), Attestation{other, {}, endorse(member(seat), other).signature});
  }
  EXPECT_TRUE(runtime->halted());
}

TEST_F(OneReplica, AnswersARivalOfAnEarlierHeaderWithItsOwnOnce) {
  execute({payment()});
  const BlockHeader rival{.journal_size = 99};
  const auto sent = [&] {
    return std::ranges::count(peers.sent<RecoveryMessage, Attestation>(), Height{},
                              [](const Attestation& one) { return one.header.height; });
  };
  const auto before = sent();
  for (int again = 0; again < 2; ++again)
    deliver(member(0), Attestation{rival, {}, endorse(member(0), rival).signature});
  EXPECT_EQ(sent(), before + 1);
}

TEST_F(OneReplica, LeavesADurableForkNoticeWithWhatEachSideSigned) {
  const BlockHeader other{.journal_size = 99};
  for (const Seat seat : std::span(others).first(f + 1)) {
    EXPECT_EQ(files.peek(fork_notice_name), nullptr);
    deliver(member(seat), Attestation{other, {}, endorse(member(seat), other).signature});
  }
  files.cut_power();
  const Bytes* notice = files.peek(fork_notice_name);
  ASSERT_NE(notice, nullptr);
  const std::string text(notice->begin(), notice->end());
  EXPECT_TRUE(text.starts_with("block 0\nseat 1 (this disk): header ")) << text;
  EXPECT_NE(text.find(to_hex(encode(endorse(member(others[0]), other)))), std::string::npos) << text;
}

TEST_F(OneReplica, VouchesForNoForgeryInItsOwnLaneAndGoesOnWithoutIt) {
  GatewayRequest unsigned_payment = keys.request(0, {MakeTransfer{0, 1, 5}});
  unsigned_payment.signature[0] ^= 1;
  unsigned_payment.tags.resize(seats);
  const NumberedRequest unsigned_funding{numbered_command(1, FundAccount{0, 5})};
  const Request good = payment();
  ask(call(keys.gateway_key(0)), Submit{unsigned_payment});
  ask(call(keys.operator_key(0)), Submit{unsigned_funding});
  ask(call(keys.gateway_key(0)), Submit{good});
  EXPECT_FALSE(has_vouched_for(unsigned_payment));
  EXPECT_FALSE(is_in_own_lane(unsigned_funding));
  EXPECT_TRUE(has_vouched_for(good));
}

TEST_F(OneReplica, TakesARequestOnlyFromAConnectionThatMaySendIt) {
  const auto is_taken_from = [&](const SigningKey& key, const Request& request) {
    ask(call(key), Submit{request});
    return is_in_own_lane(request);
  };
  const std::vector<std::pair<SigningKey, Request>> senders{
      {keys.gateway_key(0), payment()},
      {keys.operator_key(0), keys.request(numbered_command(1, FundAccount{0, 5}))},
      {keys.warden_key(3), keys.request(HandoverOrder{3, {1}, {2}})}};
  for (const auto& [key, request] : senders) {
    EXPECT_FALSE(is_taken_from(keys.gateway_key(1), request));
    EXPECT_FALSE(is_taken_from(keys.warden_key(2), request));
    EXPECT_TRUE(is_taken_from(key, request));
  }
}

// Their reads carry no signature, so they are the cheapest way to keep every replica busy.
TEST_F(OneReplica, HoldsEachKeyThatMayReadTheLedgerToAQuota) {
  fakes::Random nonces(1);
  for (const SigningKey& thief : {keys.operator_key(1), keys.warden_key(2)}) {
    std::vector<Request> reads;
    for (int connection = 0; connection < 5; ++connection) {
      const CallerId caller = call(thief);
      for (int count = 0; count < 60; ++count) {
        reads.emplace_back(ledger_read(nonces.bytes<16>()));
        replica->on_caller_message(caller, Submit{reads.back()});
      }
      settle();
    }
    settle(200ms);
    const auto taken =
        std::ranges::count_if(reads, [&](const Request& read) { return is_in_own_lane(read); });
    EXPECT_GT(taken, 0);
    EXPECT_LT(taken, 100);
  }
  const Request funding = keys.request(numbered_command(1, FundAccount{0, 5}));
  ask(call(keys.operator_key(0)), Submit{funding});
  settle(200ms);
  EXPECT_TRUE(is_in_own_lane(funding));
}

TEST_F(OneReplica, ShowsHistoryOnlyToThoseWhoseItIs) {
  execute({payment()});
  const auto shows_entries = [&](GatewayId key, const auto& query) {
    ask(call(keys.gateway_key(key)), signed_by(keys.gateway_key(key), query));
    return !told_callers<Entries>().back().entries.empty();
  };
  const auto walk_by = [](GatewayId gateway) { return WalkAccount{1, gateway, 0, 0, 1, 1}; };
  EXPECT_TRUE(shows_entries(0, walk_by(0)));
  EXPECT_FALSE(shows_entries(1, walk_by(0)));
  EXPECT_FALSE(shows_entries(1, walk_by(1)));
  EXPECT_TRUE(shows_entries(0, FindVerdict{1, 0, 0, 1, 1}));
  EXPECT_FALSE(shows_entries(1, FindVerdict{1, 0, 0, 1, 1}));
  EXPECT_FALSE(shows_entries(1, FindVerdict{1, 1, 0, 1, 1}));
  EXPECT_TRUE(shows_entries(2, FindVerdict{1, 2, 0, 1, 1})) << "a gateway of the same member";
  const auto shows_journal = [&](const SigningKey& key) {
    ask(call(key), signed_by(key, ReadJournal{1, 0, 1}));
    return !told_callers<JournalRun>().back().entries.empty();
  };
  EXPECT_TRUE(shows_journal(keys.operator_key(0)));
  EXPECT_FALSE(shows_journal(keys.gateway_key(0)));
}

TEST_F(OneReplica, TakesNoDoorsWordForWhoAsksAboutHistory) {
  execute({payment()});
  const Identity own_door = keys.identity(own_seat, Role::door);
  const auto shows = [&](const Identity& door, const SigningKey& asker, const HistoryQuery& query) {
    peers.messages.clear();
    deliver(door, ForwardedQuery{7, asker.public_key(), query});
    return std::ranges::any_of(peers.sent<DoorLinkMessage, QueryReply>(), [](const QueryReply& sent) {
      return sent.caller == 7 &&
             std::visit(Overloaded{[](const PageReply& kind) { return !kind.page.entries.empty(); },
                                   [](const auto& kind) { return !kind.entries.empty(); }},
                        sent.reply);
    });
  };
  const SigningKey owner = keys.gateway_key(0);
  const SigningKey other = keys.gateway_key(1);
  const FindVerdict find{1, 0, 0, 1, 1};
  const ReadJournal read{1, 0, 1};
  EXPECT_TRUE(shows(own_door, owner, signed_by(owner, find)));
  EXPECT_FALSE(shows(own_door, owner, signed_by(own_door.key, find)));
  EXPECT_FALSE(shows(own_door, other, signed_by(other, find)));
  EXPECT_FALSE(shows(keys.identity(2, Role::door), owner, signed_by(owner, find)));
  EXPECT_TRUE(shows(own_door, keys.operator_key(0), signed_by(keys.operator_key(0), read)));
  EXPECT_FALSE(shows(own_door, owner, signed_by(owner, read)));
  ReadJournal changed = signed_by(keys.operator_key(0), ReadJournal{1, 5, 1});
  changed.start = 0;
  EXPECT_FALSE(shows(own_door, keys.operator_key(0), changed));

  // The same holds for another seat's door that names this seat as the source.
  const Identity far_door = keys.identity(2, Role::door);
  const FindVerdict far_find{with_source(1, own_seat), 0, 0, 1, 1};
  const ReadJournal far_read{with_source(1, own_seat), 0, 1};
  EXPECT_TRUE(shows(far_door, owner, signed_by(owner, far_find)));
  EXPECT_FALSE(shows(far_door, owner, signed_by(far_door.key, far_find)));
  EXPECT_FALSE(shows(far_door, other, signed_by(other, far_find)));
  EXPECT_TRUE(shows(far_door, keys.operator_key(0), signed_by(keys.operator_key(0), far_read)));
  EXPECT_FALSE(shows(far_door, owner, signed_by(owner, far_read)));
}

TEST_F(OneReplica, ShowsTheJournalToNoKeyThatIsDismissed) {
  const auto shows_journal = [&](const SigningKey& asker) {
    peers.messages.clear();
    deliver(keys.identity(own_seat, Role::door),
            ForwardedQuery{7, asker.public_key(), signed_by(asker, ReadJournal{1, 0, 1})});
    return !std::get<JournalRun>(peers.sent<DoorLinkMessage, QueryReply>().at(0).reply).entries.empty();
  };
  execute({fakes::request_for(cluster, fakes::delegation(1))});
  EXPECT_TRUE(shows_journal(fakes::officer_key(1)));
  EXPECT_FALSE(shows_journal(keys.operator_key(0)));
  execute({fakes::request_for(cluster, fakes::delegation(2))});
  EXPECT_FALSE(shows_journal(fakes::officer_key(1)));
  EXPECT_TRUE(shows_journal(fakes::officer_key(4)));
}

// The reply would share a link with votes.
TEST_F(OneReplica, AnswersAnotherSeatsQueryOnlyIfADoorPassesItOn) {
  execute({payment()});
  const SigningKey asker = keys.operator_key(0);
  const ForwardedQuery query{7, asker.public_key(),
                             signed_by(asker, ReadJournal{with_source(1, own_seat), 0, 1})};
  deliver(member(2), query);
  settle(1s);
  EXPECT_EQ((peers.sent<DoorLinkMessage, QueryReply>().size()), 0U);
  deliver(keys.identity(2, Role::door), query);
  EXPECT_EQ((peers.sent<DoorLinkMessage, QueryReply>().size()), 1U);
}

TEST_F(OneReplica, GivesItsOwnDoorHalfOfItsTimeWhileAllOtherSeatsFloodIt) {
  execute({payment()});
  const SigningKey asker = keys.gateway_key(0);
  const FindVerdict find = signed_by(asker, FindVerdict{with_source(1, own_seat), 0, 0, 1, 1});
  constexpr u64 own_callers = 600;  // the other doors' callers have higher numbers
  for (Seat seat = 0; seat < seats; ++seat) deliver(keys.identity(seat, Role::door), FetchRegistryPage{});
  for (Seat seat = 0; seat < seats; ++seat) {
    const PeerId link = links.at(keys.identity(seat, Role::door).key.public_key());
    for (u64 caller = 0; caller < own_callers; ++caller) {
      replica->on_peer_message(
          link, ForwardedQuery{seat == own_seat ? caller : own_callers + caller, asker.public_key(), find});
    }
  }
  settle(1s);
  std::vector<QueryReply> answers = peers.sent<DoorLinkMessage, QueryReply>();
  std::erase_if(answers,
                [](const QueryReply& sent) { return std::get<Entries>(sent.reply).entries.empty(); });
  ASSERT_GE(answers.size(), 1000U);
  const auto own = std::ranges::count_if(std::span(answers).first(1000),
                                         [](const QueryReply& sent) { return sent.caller < own_callers; });
  EXPECT_GE(own, 450);
  EXPECT_LE(own, 550);
}

TEST_F(OneReplica, ServesItsDoorsAtALimitedRateHoweverManyAsk) {
  execute({payment()});
  const SigningKey asker = keys.operator_key(0);
  ReadJournal read = signed_by(asker, ReadJournal{0, 0, limits::entries_per_slice});
  const Identity own_door = keys.identity(own_seat, Role::door);
  deliver(own_door, FetchRegistryPage{});
  for (u64 caller = 0; caller < 10'000; ++caller) {
    replica->on_peer_message(links.at(own_door.key.public_key()), FetchRegistryPage{});
    replica->on_peer_message(links.at(own_door.key.public_key()),
                             ForwardedQuery{caller, asker.public_key(), read});
  }
  settle(100ms);
  const auto is_run = [](const QueryReply& sent) {
    return !std::get<JournalRun>(sent.reply).entries.empty();
  };
  const auto runs = std::ranges::count_if(peers.sent<DoorLinkMessage, QueryReply>(), is_run);
  EXPECT_GT(runs, 10);
  EXPECT_LT(runs, 250);
  EXPECT_LT((peers.sent<DoorLinkMessage, RegistryPage>().size()), 100U);
}

TEST_F(OneReplica, TellsDoorsOfAReplacementThatNoLeaseCanCarry) {
  deliver(keys.identity(2, Role::door), FetchRegistryPage{});
  for (const Seat seat : {5, 6}) {
    ask(call(keys.later_warden_key(seat, 1)), ShowWardens{keys.replace_warden(seat)});
    settle();
  }
  settle(1s);
  Verifier door(cluster);
  for (const ClusterNews& news : peers.sent<DoorLinkMessage, ClusterNews>()) door.learn(news.wardens);
  for (const Seat seat : {5, 6}) EXPECT_EQ(door.warden(seat).term, 1U);
}

TEST_F(OneReplica, CountsNothingThatDoorsSayOfBlocks) {
  const Block block = next_block({payment()});
  for (const Seat seat : others) deliver(keys.identity(seat, Role::door), Blocks{{block}});
  EXPECT_EQ(replica->report().executed, Height{0});
}

// Wardens wipe disks on this word.
TEST_F(OneReplica, CallsABlockSyncedOnlyOnceItIs) {
  const auto synced = [&] {
    ask(call(keys.warden_key(0)), Probe{});
    return told_callers<DoorStanding>().back().synced.value().header.height;
  };
  runtime->stall_log(1s);
  execute({payment()});
  EXPECT_EQ(synced(), Height{0});
  settle(1s);
  EXPECT_EQ(synced(), Height{1});
}

}  // namespace
}  // namespace keelhold
