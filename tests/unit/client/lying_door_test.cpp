#include "protocol/limits.hpp"
#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

struct Lie {
  const char* name;
  // Changes a true message. `old` holds earlier true answers. False if this lie is not about such a message.
  std::function<bool(FromDoor& message, FakeService& service, const std::vector<Answer>& old)> tell;
};

void PrintTo(const Lie& lie, std::ostream* out) {
  *out << lie.name;
}

template <class Message, class Change>
Lie about(const char* name, Change change) {
  return {name, [change](FromDoor& message, FakeService& service, const std::vector<Answer>& old) {
            auto* original = std::get_if<Message>(&message);
            if (original != nullptr) change(*original, service, old);
            return original != nullptr;
          }};
}

// A false result in a block of its own, with whatever endorsements the liar can come by.
Lie forged_block(const char* name, std::vector<Endorsement> (*endorse)(FakeService&, const Digest&)) {
  return about<Answer>(name, [endorse](Answer& answer, FakeService& service, const auto& /*old*/) {
    falsify(answer, 1000);
    BlockHeader header = answer.attested->header;
    header.result_count = 1;
    header.results_root = digest_of(answer.result);
    answer = {answer.result,
              0,
              {},
              {},
              std::make_shared<AttestedHeader>(AttestedHeader{header, endorse(service, digest_of(header))})};
  });
}

Endorsement own(FakeService& service, const Digest& subject) {
  return service.keys.identity(0).endorse(service.cluster(), subject);
}

std::vector<Endorsement> with(FakeService& service, const Digest& subject, const Identity& other) {
  return {own(service, subject), other.endorse(service.cluster(), subject)};
}

std::vector<Lie> lies_about_balances() {
  return {
      about<Answer>("wrong_balance", [](Answer& answer, auto&, auto&) { falsify(answer); }),
      about<Answer>("no_results", [](Answer& answer, auto&, auto&) { answer.result.body = GatewayResult{}; }),
      about<Answer>("replayed_answer", [](Answer& answer, auto&, auto& old) { answer = old.front(); }),
      about<Answer>("old_answer_under_the_new_name",
                    [](Answer& answer, auto&, auto& old) {
                      const Digest request = answer.result.request;
                      answer = old.front();
                      answer.result.request = request;
                    }),
      forged_block("no_endorsements", [](FakeService&, const Digest&) { return std::vector<Endorsement>(); }),
      forged_block(
          "one_endorsement",
          [](FakeService& service, const Digest& subject) { return std::vector{own(service, subject)}; }),
      forged_block("two_processes_of_one_seat",
                   [](FakeService& service, const Digest& subject) {
                     return with(service, subject, service.keys.identity(0, Role::replica, {2}));
                   }),
      forged_block("a_retired_key",
                   [](FakeService& service, const Digest& subject) {
                     return with(service, subject,
                                 service.keys.identity(1, Role::replica, {1}, start_of_time - 20min));
                   }),
      forged_block("a_vaults_key",
                   [](FakeService& service, const Digest& subject) {
                     return with(service, subject, service.keys.identity(1, Role::vault));
                   }),
      forged_block("a_lease_from_the_wrong_warden",
                   [](FakeService& service, const Digest& subject) {
                     Identity other = service.keys.identity(1);
                     other.lease =
                         grant_lease(service.cluster(), TestCluster::warden_key(0), other.lease.terms);
                     return with(service, subject, other);
                   }),
      forged_block("endorsements_of_another_header",
                   [](FakeService& service, const Digest&) { return service.newest->endorsements; }),
  };
}

std::vector<Lie> lies_about_entries() {
  return {
      about<Entries>("starts_at_an_older_entry",
                     [](Entries& page, auto&, auto&) { page.entries.erase(page.entries.begin()); }),
      about<Entries>("skips_an_entry",
                     [](Entries& page, auto&, auto&) {
                       page.entries.erase(page.entries.begin() + page.entries.size() / 2);
                     }),
      about<Entries>("changes_an_amount",
                     [](Entries& page, auto&, auto&) {
                       std::get<EntryView>(page.entries.back().entry).head.amount += 1;
                     }),
      about<Entries>("changes_a_position",
                     [](Entries& page, auto&, auto&) { page.entries.back().position ^= 1; }),
      about<Entries>("ends_the_chain_early",
                     [](Entries& page, auto&, auto&) {
                       page.entries.resize(1);
                       std::get<1>(std::get<EntryView>(page.entries[0].entry).first).side.previous =
                           no_position;
                     }),
      about<Entries>("gives_another_true_entry",
                     [](Entries& page, FakeService& service, auto&) {
                       page.entries = {service.prove(0, service.journal.size())};
                     }),
      about<Entries>("has_nothing", [](Entries& page, auto&, auto&) { page.entries.clear(); }),
      about<Entries>("answers_another_query", [](Entries& page, auto&, auto&) { page.query += 1000; }),
  };
}

class LyingDoor : public OneGateway, public testing::WithParamInterface<Lie> {
 protected:
  void SetUp() override {
    OneGateway::SetUp();
    service.network.on_door_send = [this](const FakeNode& /*door*/, const FromDoor& message) {
      if (const auto* answer = std::get_if<Answer>(&message)) old_answers.push_back(*answer);
    };
    read(0);
    paid = pay_all(std::vector<Payment>(6, {0, 1, 10}));
  }

  void corrupt(Seat seat) {
    service.manners[seat].tamper = [this](FromDoor& message) {
      if (GetParam().tell(message, service, old_answers)) ++lies_told;
      return true;
    };
  }

  void corrupt_all() {
    for (Seat seat = 0; seat < service.cluster().seats(); ++seat) corrupt(seat);
  }

  void TearDown() override { EXPECT_GT(lies_told, 0U); }

  std::vector<Answer> old_answers;
  std::vector<TransferReply> paid;
  u64 lies_told = 0;
};

class LiesAboutBalances : public LyingDoor {};

TEST_P(LiesAboutBalances, TheTruthComesFromAnotherDoor) {
  corrupt(first_seat());
  EXPECT_EQ(read(0).value().balance, opening_balance - 60);
}

TEST_P(LiesAboutBalances, WithNoHonestDoorNothingIsHandedOver) {
  corrupt_all();
  EXPECT_FALSE(read(0, 0, 3s));
  EXPECT_EQ(pay({0, 1, 5}, 3s).status, PayStatus::unknown);
  EXPECT_LT(lies_told, 100U) << "a liar must not make the gateway spin";
}

INSTANTIATE_TEST_SUITE_P(Each, LiesAboutBalances, testing::ValuesIn(lies_about_balances()),
                         testing::PrintToStringParamName());

class LiesAboutEntries : public LyingDoor {};

TEST_P(LiesAboutEntries, TheTrueStatementComesFromAnotherDoor) {
  corrupt(first_seat());
  const AccountReply reply = read(0, 5).value();
  ASSERT_EQ(reply.lines.size(), 5U);
  for (std::size_t line = 0; line < 5; ++line) {
    EXPECT_EQ(reply.lines[line].position, 5 - line);
    EXPECT_EQ(reply.lines[line].entry.amount, 10U);
  }
}

TEST_P(LiesAboutEntries, TheTrueOldVerdictComesFromAnotherDoor) {
  corrupt(first_seat());
  const PlacedEntry found = look_up(paid[3].id).value();
  EXPECT_EQ(found.position, 3U);
  EXPECT_EQ(std::get<EntryView>(found.entry).head.amount, 10U);
}

TEST_P(LiesAboutEntries, WithNoHonestDoorNothingIsHandedOver) {
  corrupt_all();
  EXPECT_FALSE(read(0, 5, 3s));
  EXPECT_EQ(look_up(paid[3].id, 3s), tl::unexpected(ReadError::unavailable));
}

INSTANTIATE_TEST_SUITE_P(Each, LiesAboutEntries, testing::ValuesIn(lies_about_entries()),
                         testing::PrintToStringParamName());

TEST_F(OneGateway, ADoorGetsNoRequestUnlessItsLeaseIsGenuineLiveAndForItsKey) {
  const Seat seat = first_seat();
  const std::vector<std::function<void(Lease&)>> flaws{
      [](Lease& lease) { lease.signature[0] ^= 1; },
      [&](Lease& lease) { lease = service.keys.identity(seat, Role::replica, {9}).lease; },
      [&](Lease& lease) {
        lease.terms.expires = service.scheduler.now();
        lease = grant_lease(service.cluster(), TestCluster::warden_key(seat), lease.terms);
      }};
  for (const auto& flaw : flaws) {
    service.manners[seat].tamper = [&](FromDoor& message) {
      if (auto* greeting = std::get_if<Greeting>(&message)) flaw(greeting->lease);
      return true;
    };
    service.submits[seat] = 0;
    restart();
    EXPECT_EQ(pay().verdict, Verdict::ok);
    EXPECT_EQ(service.submits[seat], 0U);
  }
}

class EndedLeases : public OneGateway {
 protected:
  // The door's answers are true, but one of their endorsers' leases has ended `ago`.
  void endorse_under_ended_lease(Seat door, Duration ago) {
    service.manners[door].tamper = [=, this](FromDoor& message) {
      auto* answer = std::get_if<Answer>(&message);
      if (answer == nullptr) return true;
      const Time granted = in(-ago) - service.cluster().genesis().max_lease;
      AttestedHeader attested = *answer->attested;
      attested.endorsements.back() = service.keys.identity(1, Role::replica, {1}, granted)
                                         .endorse(service.cluster(), digest_of(attested.header));
      answer->attested = std::make_shared<const AttestedHeader>(std::move(attested));
      return true;
    };
  }

  const RouterCounts& counts() { return gateway()->router().counts(); }
};

TEST_F(EndedLeases, ADoorIsNotShunnedForALeaseThatHasJustEnded) {
  const Seat door = first_seat();
  endorse_under_ended_lease(door, 1s);
  EXPECT_LT(time_to_pay(), 20ms);
  EXPECT_EQ(counts().expired_answers, 1U);
  EXPECT_EQ(counts().false_answers, 0U);
  service.manners[door] = {};
  run_for(8s);
  EXPECT_EQ(first_seat(), door);
}

TEST_F(EndedLeases, OneThatHadEndedBeforeTheRequestByEveryClockIsALie) {
  const Seat door = first_seat();
  endorse_under_ended_lease(door, 2 * limits::clock_skew + 100ms);
  EXPECT_LT(time_to_pay(), 20ms);
  EXPECT_EQ(counts().expired_answers, 0U);
  EXPECT_EQ(counts().false_answers, 1U);
  service.manners[door] = {};
  run_for(8s);
  EXPECT_NE(first_seat(), door);
}

TEST_F(EndedLeases, OneThatHasJustEndedExcusesNoOtherFlaw) {
  Manners& manners = service.manners[first_seat()];
  endorse_under_ended_lease(first_seat(), 1s);
  manners.tamper = [expire = manners.tamper](FromDoor& message) {
    if (auto* answer = std::get_if<Answer>(&message)) falsify(*answer);
    return expire(message);
  };
  EXPECT_EQ(read(0).value().balance, opening_balance);
  EXPECT_EQ(counts().false_answers, 1U);
}

TEST_F(EndedLeases, NothingIsBelievedOnOneThatHasJustEnded) {
  for (Seat seat = 0; seat < 4; ++seat) endorse_under_ended_lease(seat, 0s);
  EXPECT_FALSE(read(0, 0, 3s));
  EXPECT_GT(counts().expired_answers, 0U);
  EXPECT_LT(counts().expired_answers, 50U) << "it must not make the gateway spin";
}

TEST_F(EndedLeases, ADoorThatKeepsShowingThemLosesItsGateway) {
  endorse_under_ended_lease(first_seat(), 1s);
  EXPECT_LT(longest_of_payments(300, 100ms), 20ms);
  EXPECT_LE(counts().expired_answers, 3U);
}

TEST_F(OneGateway, ForgedEndorsementsOfACachedHeaderNeverReachTheApplication) {
  int forgeries = 0;
  for (Manners& manners : service.manners) {
    manners.tamper = [&](FromDoor& message) {
      auto* answer = std::get_if<Answer>(&message);
      if (answer == nullptr) return true;
      // As when another gateway of this process has had a true answer from the same block.
      EXPECT_TRUE(trust.verify(*answer, service.scheduler.now()));
      AttestedHeader forged = *answer->attested;
      forged.endorsements.front().signature[0] ^= 1;
      answer->attested = std::make_shared<const AttestedHeader>(std::move(forged));
      ++forgeries;
      return true;
    };
  }
  const auto told = ask<Readings>(&Gateway::read, std::vector<LedgerRead>{ReadMember{}}, in(10s));
  ASSERT_TRUE(told);
  EXPECT_GT(forgeries, 0);
  EXPECT_TRUE(Trust(service.cluster()).verify(*told->attested, service.scheduler.now()));
}

TEST_F(OneGateway, ACachedHeaderIsNotBelievedOnceItsLeasesHaveEnded) {
  const AttestedHeader attested = service.keys.attest({});
  EXPECT_TRUE(trust.verify(attested, start_of_time));
  EXPECT_FALSE(trust.verify(attested, start_of_time + 20min));
}

}  // namespace
}  // namespace keelhold::fakes
