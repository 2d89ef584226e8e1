#include "protocol/brief_answers.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

class BriefAnswers : public testing::Test {
 protected:
  struct Connection {
    AnswerShortener::Shown shown{};
    AnswerRestorer restorer;
  };

  BriefAnswers() {
    for (Seat seat = 0; seat < 7; ++seat) replicas.push_back(keys.identity(seat));
  }

  Answer answer_by(std::initializer_list<Seat> seats) {
    AttestedHeader attested{{.height = Height{++blocks_}, .roster = Roster(7)}};
    for (const Seat seat : seats)
      attested.endorsements.push_back(replicas[seat].endorse(keys.cluster(), digest_of(attested.header)));
    return {{.body = GatewayResult{.calls = {{}}}},
            5,
            MerklePath(11),
            {1, 2},
            std::make_shared<const AttestedHeader>(attested)};
  }

  // Whether it travelled in brief. It must arrive unchanged.
  bool pass(const Answer& answer, Connection& connection) {
    const FromDoor sent = door.shorten(answer, connection.shown);
    const FromDoor received =
        connection.restorer.restore(decode_for<FromDoor>(encode_for(sent, 5), 5).value());
    EXPECT_EQ(encode(received), encode(FromDoor(answer)));
    bytes_sent = encode_for(sent, 5).size();
    return std::holds_alternative<BriefAnswer>(sent);
  }

  fakes::TestCluster keys{{.seats = 7}};
  std::vector<Identity> replicas;
  AnswerShortener door;
  Connection one;
  std::size_t bytes_sent = 0;

 private:
  u64 blocks_ = 0;
};

TEST_F(BriefAnswers, EachConnectionGetsEachLeaseOnce) {
  EXPECT_FALSE(pass(answer_by({0, 1, 2}), one));
  const std::size_t whole = bytes_sent;
  EXPECT_TRUE(pass(answer_by({2, 0, 1}), one));
  std::cout << whole << " bytes in whole, " << bytes_sent << " in brief\n";
  EXPECT_LT(bytes_sent, whole * 2 / 3);
  EXPECT_FALSE(pass(answer_by({0, 1, 5}), one));
  const Answer shared = answer_by({5, 1, 2});
  EXPECT_TRUE(pass(shared, one));
  Connection other;
  EXPECT_FALSE(pass(shared, other));
}

TEST_F(BriefAnswers, ASeatsPredecessorAndSuccessorAreNeverConfused) {
  Connection idle;
  pass(answer_by({0, 1, 2}), idle);
  Identity waiting = keys.identity(1, Role::replica, replicas[1].incarnation() + 1);
  for (int turn = 0; turn < 3; ++turn) {
    EXPECT_FALSE(pass(answer_by({0, 1, 2}), one));
    std::swap(replicas[1], waiting);
  }
  EXPECT_FALSE(pass(answer_by({0, 1, 2}), idle));
}

TEST_F(BriefAnswers, AnAnswerThatNamesASeatTwiceIsRememberedAtNeitherEnd) {
  pass(answer_by({0, 1, 2}), one);
  const Identity former = std::exchange(replicas[1], keys.identity(1, Role::replica, Incarnation{9}));
  EXPECT_FALSE(pass(answer_by({0, 1, 1}), one));
  replicas[1] = former;
  EXPECT_TRUE(pass(answer_by({0, 1, 2}), one));
}

TEST_F(BriefAnswers, AHostileDoorCannotHaveLeasesInventedOrMultiplied) {
  const auto endorsements_for = [&](Seat seat) {
    const BriefAttestation brief{.signatures = {10'000, {seat}}};
    const FromDoor restored =
        one.restorer.restore(BriefAnswer{.attested = std::make_shared<const BriefAttestation>(brief)});
    return std::get<Answer>(restored).attested->endorsements.size();
  };
  pass(answer_by({0, 1, 2}), one);
  EXPECT_EQ(endorsements_for(0), limits::seats);
  EXPECT_EQ(endorsements_for(3), 0U);
  EXPECT_EQ(endorsements_for(60'000), 0U);
  replicas[4].lease.terms.wardens.signatures.resize(1000);
  pass(answer_by({4}), one);
  EXPECT_EQ(endorsements_for(4), 0U);
}

}  // namespace
}  // namespace keelhold
