// C12: what a member is given must let it work out no payment between two other members.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// Gateway 0 pries. It uses nothing but what an honest door tells it.
class PryingMembers : public Scenario {
 protected:
  void pay_and_wait(GatewayId gateway, const Payment& payment) {
    world().members[gateway]->pay(std::array{payment});
    ASSERT_TRUE(eventually([&] { return world().members[gateway]->is_answered(never); }));
    stage().run_for(200ms);
  }

  template <class Reply>
  Reply ask(const ToDoor& question) {
    std::optional<Reply> reply;
    FakeRuntime runtime(stage().scheduler);
    Caller caller(stage(), runtime, 4 * first_outside_site, key.public_key(),
                  [&](const Address& /*door*/, const FromDoor& message) {
                    if (const auto* found = std::get_if<Reply>(&message)) reply = *found;
                  });
    caller.send(door_of(0).lease().terms.addresses.door, question);
    EXPECT_TRUE(eventually([&] { return reply.has_value(); }));
    return reply.value();
  }

  BlockHeader newest_header() { return ask<DoorStanding>(Probe{1}).attested->header; }

  // Of its own account, newest first.
  std::vector<ProvenEntry> statement(Position from, u64 journal_size) {
    WalkAccount walk{
        .query = 1, .gateway = 0, .account = 0, .start = from, .count = 10, .journal_size = journal_size};
    walk.signature = stage().cluster().sign(key, query_digest(walk));
    return ask<Entries>(walk).entries;
  }

  const SigningKey key = TestCluster::gateway_key(0);
};

TEST_F(PryingMembers, LearnNothingFromTheProofsOfTheirOwnEntries) {
  begin(calm_plan({.opening = {.accounts = 3, .gateways = 3, .institutions = 3, .balance = 1'000'000}}));
  constexpr Amount secret = 734'219;
  pay_and_wait(1,
               {.debit = 1, .credit = 0, .amount = 5});  // at any time in the life of that gateway's process
  pay_and_wait(0, {.debit = 0, .credit = 1, .amount = 1});  // a cent to each account that it watches
  pay_and_wait(0, {.debit = 0, .credit = 2, .amount = 1});
  pay_and_wait(1, {.debit = 1, .credit = 2, .amount = secret});

  const BlockHeader header = newest_header();
  const std::vector<ProvenEntry> own = statement(2, header.journal_size);
  ASSERT_EQ(own.size(), 3U);
  // Its statement shows the payer's origin and last id. The first hash of a path is the neighbouring entry's.
  JournalEntry guess = own[2].entry;
  ++guess.id;
  guess.credit = 2;
  guess.time = header.time;
  guess.previous_of_debit = own[1].position;
  guess.previous_of_credit = own[0].position;
  std::optional<Amount> found;
  for (guess.amount = 1; guess.amount <= 1'000'000 && !found; ++guess.amount) {
    if (digest_of(guess) == own[0].path.front()) found = guess.amount;
  }
  EXPECT_EQ(found, std::nullopt) << "account 1 paid account 2 that much";
}

}  // namespace
}  // namespace keelhold::sim
