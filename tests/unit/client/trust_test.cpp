#include "client/core/trust.hpp"

#include "client/core/receipt.hpp"
#include "fakes/fake_process.hpp"
#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

struct Trusting : testing::Test, fakes::SevenSeats {
  Trusting() : SevenSeats(Incarnation{1}) {}

  Trust trust{cluster};
};

TEST_F(Trusting, AHeaderOrAReceiptTakesFPlusOneSeats) {
  const JournalEntry entry{.id = 1};
  Receipt receipt{
      cluster.id(), {0, entry}, keys.attest({.journal_size = 1, .journal_root = digest_of(entry)})};
  const Receipt whole = receipt;
  receipt.attested.endorsements.pop_back();
  EXPECT_FALSE(trust.verify(receipt.attested, start_of_time));
  EXPECT_FALSE(verify_receipt(cluster, to_text(receipt), start_of_time));
  EXPECT_TRUE(trust.verify(whole.attested, start_of_time));
  EXPECT_TRUE(verify_receipt(cluster, to_text(whole), start_of_time));
}

TEST_F(Trusting, ACachedHeaderStandsOnlyForItselfAndUntilItsFirstLeaseEnds) {
  AttestedHeader attested = keys.attest({.height = {7}});
  attested.endorsements[1] = endorse(expiring(1), attested.header);
  ASSERT_TRUE(trust.verify(attested, start_of_time));
  AttestedHeader rival = attested;
  ++rival.header.journal_size;
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(trust.verify(rival, start_of_time));
  EXPECT_FALSE(trust.verify(attested, start_of_time + short_lease));
}

TEST_F(Trusting, AVaultIsNoDoor) {
  EXPECT_TRUE(trust.believes(member(0).lease, start_of_time));
  EXPECT_FALSE(trust.believes(vault(0).lease, start_of_time));
}

TEST(Verdicts, AnEntryDecidesOnlyItsOwnGatewaysOwnIds) {
  const JournalEntry transfer{.gateway = 1, .id = 5, .amount = 3};
  const JournalEntry voided{.kind = EntryKind::void_ids, .gateway = 1, .id = 5, .amount = 3};
  const JournalEntry funding{.kind = EntryKind::funding, .gateway = 1, .id = 5, .amount = 3};
  for (TransferId id = 4; id <= 8; ++id) {
    EXPECT_EQ(transfer.decides(1, id), id == 5);
    EXPECT_EQ(voided.decides(1, id), id >= 5 && id < 8);
    EXPECT_FALSE(transfer.decides(0, id) || voided.decides(0, id) || funding.decides(1, id));
  }
}

// Without a nonce, a door could answer the second with the first one's proof.
TEST_F(OneGateway, NoTwoReadsAreTheSameRequest) {
  std::set<Digest> answered;
  std::vector<Digest> newest;
  service.network.on_door_send = [&](const FakeNode& /*door*/, const FromDoor& message) {
    if (const auto* answer = std::get_if<Answer>(&message)) newest.push_back(answer->result.request);
  };
  for (int reads = 0; reads < 3; ++reads) {
    ASSERT_TRUE(read(0));
    run_for(1s);
    for (const Digest& request : newest) EXPECT_FALSE(answered.contains(request));
    answered.insert(newest.begin(), newest.end());
    newest.clear();
  }
}

}  // namespace
}  // namespace keelhold::fakes
