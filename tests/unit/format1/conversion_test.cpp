// What the upgrade makes of a saved cluster's state, and of its wardens'.

#include "upgrade/conversion.hpp"

#include "audit/any_entry.hpp"
#include "audit/replay.hpp"
#include "cluster/provision.hpp"
#include "disaster/reenactment.hpp"
#include "execution/state_machine.hpp"
#include "unit/format1/fixture.hpp"

namespace keelhold {
namespace {

Ledger reenacted(const Fixture& fixture, ByteView journal) {
  const auto keys = load_gateway_keys(fixture.cluster, ClusterDirectory(fixture.home / "cluster")).value();
  Reenactment recovery(fixture.cluster, keys, Time{});
  for (const ByteView entry : split_entries(journal)) EXPECT_TRUE(recovery.add(entry));
  return std::move(recovery).finish().value();
}

TEST(Conversions, BeginAnEpochAfterTheLastOldHeader) {
  Fixture fixture("stopped");
  const FirstState first = convert_state(fixture.cluster, fixture.ending().value(), {}).value();
  const StateMachine state = StateMachine::restore(fixture.cluster, first.pages).value();
  const BlockHeader& header = state.chain().header;
  EXPECT_EQ(header.parent, digest_of(first.terms.last));
  EXPECT_EQ(header.epoch, first.terms.last.epoch + 1);
  EXPECT_EQ(header.era, 1U);
  EXPECT_EQ(header.roster[2], first.terms.last.roster[2] + 1'000'000);
  EXPECT_EQ(term_of(header.roster[2]), 1U);
  EXPECT_FALSE(state.ledger().gateway(6));
}

// A thief has paid with a far id, and the gateway is revoked.
TEST(Conversions, VoidTheIdsThatAGatewaySkipped) {
  Fixture fixture("stopped");
  format1::Ending ending = fixture.ending().value();
  format1::Ledger& old = ending.state.ledger();
  const Time time = ending.state.header().time;
  const format1::Gateway before = old.gateways[4];
  const format1::Transfer theft{before.next_id + 40, 0, 1, 1};
  old.execute({.gateway = 4, .key = before.key, .operations = {theft}}, time);
  old.execute({old.next_serial, format1::RevokeGateway{4}}, time);
  const FirstState first = convert_state(fixture.cluster, std::move(ending), {}).value();

  const Bytes journal = fixture.journal(first.journal);
  Replay audit(fixture.cluster.genesis().opening);
  std::size_t deciders = 0;
  for (codec::Reader reader(journal); !reader.at_end();) {
    JournalEntry entry;
    ASSERT_TRUE(reader.read(entry));
    ASSERT_TRUE(audit.apply(encode(entry)));
    deciders += entry.decides(4, before.next_id + 39) ? 1 : 0;
  }
  EXPECT_EQ(deciders, 1U);
  EXPECT_EQ(reenacted(fixture, journal).journal().root(), first.terms.journal_root);
  // A recovery that lacks the upgrade's entry writes it again.
  const ByteView before_upgrade = ByteView(journal).first(journal.size() - JournalEntry::encoded_bytes);
  EXPECT_EQ(reenacted(fixture, before_upgrade).journal().root(), first.terms.journal_root);
}

class ConvertedLedgers : public testing::TestWithParam<const char*> {};

// One comes from the old checkpoint and the frozen rules, and the other from the entries and the audit's.
TEST_P(ConvertedLedgers, AreWhatARecoveryMakesOfTheJournal) {
  Fixture fixture(GetParam());
  const FirstState first = convert_state(fixture.cluster, fixture.ending().value(), {}).value();
  StateMachine state = StateMachine::restore(fixture.cluster, first.pages).value();
  EXPECT_EQ(encode(reenacted(fixture, fixture.journal(first.journal)).snapshot()),
            encode(state.ledger().snapshot()));
}

INSTANTIATE_TEST_SUITE_P(, ConvertedLedgers, every_fixture);

TEST(Conversions, KeepAWardensTermAndCountersAndForgetItsReplicas) {
  Fixture fixture("stopped");
  const std::filesystem::path home = fixture.home / "cluster/wardens/seat2";
  const WardenConfig config = ConfigTable::load(home / "warden.toml").and_then(read_warden_config).value();
  format1::WardenState old = format1::read_warden_state(fixture.open(home)).value().value();
  old.postdated_until = old.latest_lease_start + 24h;
  UpgradeTerms terms = convert_state(fixture.cluster, fixture.ending().value(), {}).value().terms;
  const WardenState state = convert_warden(fixture.cluster, config, terms, old, old.latest_lease_start);
  EXPECT_EQ(state.term, 1U);
  EXPECT_EQ(state.wardens, old.wardens);
  EXPECT_GT(state.last_serial, old.last_serial);
  EXPECT_EQ(state.postdated_until, old.postdated_until);
  EXPECT_GT(state.wiped.size(), old.wiped.size());
  ASSERT_EQ(state.replicas.size(), 1U);
  EXPECT_EQ(state.replicas[0].disk.incarnation, old.seated + 1'000'000);
  EXPECT_FALSE(state.replicas[0].disk.leased);

  // Had it not seated a replica yet, the first disk would be its predecessor's.
  terms.last.roster[2] = first_incarnation;
  EXPECT_TRUE(convert_warden(fixture.cluster, config, terms, old, {}).replicas.empty());
}

TEST(Conversions, NameTheHostsThatCouldKnowOfALaterRun) {
  Fixture fixture("many-machines");
  const std::filesystem::path home = fixture.home / "machines/seat0/wardens/seat0";
  const WardenConfig config = ConfigTable::load(home / "warden.toml").and_then(read_warden_config).value();
  const auto old = format1::read_warden_state(fixture.open(home)).value();
  const UpgradeTerms terms = convert_state(fixture.cluster, fixture.ending().value(), {}).value().terms;
  EXPECT_EQ(convert_warden(fixture.cluster, config, terms, old, {}).unsurveyed, std::vector<HostId>{1});
  EXPECT_EQ(convert_warden(fixture.cluster, config, terms, {}, {}).unsurveyed, (std::vector<HostId>{1, 2}));
}

}  // namespace
}  // namespace keelhold
