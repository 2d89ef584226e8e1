// C12: what a member is given must let it work out no payment between two other members.

#include "scenario/scenario.hpp"
#include "sim/audit.hpp"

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

  // Every entry that any reply shows it. A door may also say nothing, or hang up.
  std::vector<EntryView> views_for(HistoryQuery query) {
    std::vector<EntryView> views;
    FakeRuntime runtime(stage().scheduler);
    Caller caller(stage(), runtime, 4 * first_outside_site, key.public_key(),
                  [&](const Address& /*door*/, const FromDoor& message) {
                    if (const auto* reply = std::get_if<Entries>(&message)) {
                      for (const ProvenEntry& proven : reply->entries)
                        views.push_back(std::get<EntryView>(proven.entry));
                    }
                    if (const auto* reply = std::get_if<PageReply>(&message)) {
                      for (const PageEntry& entry : reply->page.entries) views.push_back(entry.view);
                    }
                    const auto* run = std::get_if<JournalRun>(&message);
                    EXPECT_TRUE(run == nullptr || run->entries.empty());
                  });
    const Signature signature = stage().cluster().sign(key, query_digest(query));
    std::visit(
        [&](auto& one) {
          one.signature = signature;
          caller.send(door_of(0).lease().terms.addresses.door, one);
        },
        query);
    stage().run_for(100ms);
    return views;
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
  // The first hash of a path is the neighbouring entry's. Let it guess all of that entry but the seed, and
  // try everything that it has been told as that.
  Entry guess = read_journal(stage(), 10s).value().at(3);
  ASSERT_EQ(guess.amount, secret);
  ASSERT_EQ(entry_leaf(encode_entry(guess)), own[0].path.front());
  Bytes told = encode(own);
  append_encoded(told, header);
  for (auto start = told.begin(); told.end() - start >= std::ssize(guess.seed); ++start) {
    std::copy_n(start, guess.seed.size(), guess.seed.begin());
    EXPECT_NE(entry_leaf(encode_entry(guess)), own[0].path.front()) << "it can test guesses at the amount";
  }
}

// Its counterparty's sequence numbers, ids and back-pointers would show how much that member pays to others.
TEST_F(PryingMembers, GetNoSideOfAnotherMemberByAnyQuery) {
  begin(calm_plan({.opening = {.accounts = 3, .gateways = 3, .institutions = 3, .balance = 1000}}));
  // The first rounds end up in the vaults, and the last in the replicas' open segment.
  for (int round = 0; round < 21; ++round) {
    for (const Payment& payment : {Payment{1, 0, 1}, {1, 2, 1}, {0, 1, 1}, {1, 0, 5000}})
      pay_and_wait(static_cast<GatewayId>(payment.debit), payment);
  }
  stage().run_for(5s);
  const u64 size = stage().journal_size();
  std::vector<HistoryQuery> queries{ReadJournal{1, 0, 16}};
  for (const GatewayId name : {0, 1}) {
    for (const Position at : {u64{0}, u64{1}, u64{2}, u64{3}, size - 4, size - 3, size - 2, size - 1}) {
      queries.insert(
          queries.end(),
          {WalkAccount{1, name, 0, at, 10, size}, WalkAccount{1, name, 1, at, 10, size},
           FindVerdict{1, name, 1, 1 + (at * 3 / 4), size}, ReadPage{1, {name, EntriesFrom{at}, 10}},
           ReadPage{1, {name, FeedAfter{at / 2}, 10}}, ReadPage{1, {name, BookAfter{1, at * 3 / 4}, 10}}});
    }
  }
  std::size_t shown = 0;
  for (const HistoryQuery& query : queries) {
    const auto* page = std::get_if<ReadPage>(&query);
    // Even a sealed entry would tell it the id.
    const bool names_an_id = std::holds_alternative<FindVerdict>(query) ||
                             (page != nullptr && std::holds_alternative<BookAfter>(page->page.start));
    for (const EntryView& view : views_for(query)) {
      ++shown;
      EXPECT_TRUE(view.head.names(0) && !names_an_id) << query.index();
      EXPECT_EQ(view.first_side() != nullptr, view.head.is_first(0));
      EXPECT_EQ(view.second_side() != nullptr, view.head.is_second(0));
    }
  }
  EXPECT_GT(shown, 0U);
}

// `behind` would let it find the other book's last id by bisection.
TEST_F(PryingMembers, GetOneAnswerToEveryGuessAtAnotherBook) {
  begin();
  pay_and_wait(1, {1, 3, 1});
  CommandBody body{.reads = {ReadBook{1}, ReadBalance{1}}};
  for (const TransferId guess : {0, 1, 2}) body.calls.push_back(stage().keys.call(1, {CancelKey{}}, guess));
  const Result result = ask<Answer>(Submit{stage().keys.body_request(0, body)}).result;
  EXPECT_EQ(result.for_gateway()->calls, std::vector(3, CallResult{Disposition::not_admitted}));
  EXPECT_EQ(result.for_gateway()->reads, std::vector<ReadResult>(2, DeclinedRead{Verdict::forbidden}));
}

}  // namespace
}  // namespace keelhold::sim
