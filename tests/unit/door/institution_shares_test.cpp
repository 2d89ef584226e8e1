#include "door/institution_shares.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"

namespace keelhold {
namespace {

using Work = InstitutionShares::Work;

// Asks for `amount` once in each `gap`, unless it is resting.
struct Asker {
  InstitutionId institution = 0;
  Work work = Work::requests;
  u64 amount = 1;
  Duration gap = 1ms;
  u64 served = 0;
  u64 rests = 0;
  Time next_at;
};

constexpr u64 seconds = 20;
constexpr Asker bystander{.institution = 0, .gap = 10ms};
constexpr Asker thief{.institution = 1, .work = Work::operations, .amount = 1000};

// Payments at the door are prompt until `late_from`.
std::vector<Asker> play(std::vector<Asker> askers, Duration length = seconds * 1s, Duration late_from = 0s) {
  InstitutionShares shares;
  for (Time now(1h); now < Time(1h + length); now += 1ms) {
    shares.on_payment(now >= Time(1h + late_from));
    for (u64 index = 0; index < askers.size(); ++index) {
      Asker& asker = askers[index];
      if (now < asker.next_at) continue;
      PublicKey key{};
      encode_at(key.data(), index);
      const Time until = shares.charge(asker.institution, key, asker.work, asker.amount, now);
      asker.served += asker.amount;
      asker.rests += until > now ? 1 : 0;
      asker.next_at = std::max(until, now + asker.gap);
    }
  }
  return askers;
}

TEST(InstitutionShares, MoreKeysBuyNoMore) {
  for (const std::size_t keys : {1U, 10U, 150U}) {
    std::vector askers(keys, thief);
    askers.push_back(bystander);
    const auto served_in = [&](Duration length) {
      u64 served = 0;
      for (const Asker& asker : play(askers, length)) served += asker.institution == 1 ? asker.served : 0;
      return served;
    };
    // A request is paid for after it has been read, so at the start each key is a little ahead.
    const u64 at_first = served_in(seconds * 1s);
    EXPECT_LT(at_first, seconds * 55'000 + 2 * keys * thief.amount) << keys;
    const u64 later = served_in(2 * seconds * 1s) - at_first;
    EXPECT_GT(later / seconds, 25'000U) << keys;
    EXPECT_LT(later / seconds, 55'000U) << keys;
  }
}

TEST(InstitutionShares, NobodyIsHeldUpForTheThievesBesideIt) {
  std::vector<Asker> askers{bystander,
                            {.institution = 1, .work = Work::requests, .gap = 2ms},
                            {.institution = 1, .work = Work::operations, .amount = 20, .gap = 500ms},
                            {.institution = 2, .work = Work::operations, .amount = 5000, .gap = 300ms}};
  const std::size_t honest = askers.size();
  askers.resize(honest + 150, thief);
  askers = play(askers);
  for (std::size_t index = 0; index < honest; ++index) EXPECT_EQ(askers[index].rests, 0U) << index;
  EXPECT_GT(askers.back().rests, 0U);
}

TEST(InstitutionShares, OneThatHasTheDoorToItselfIsNotHeldBack) {
  EXPECT_EQ(play({thief}).front().rests, 0U);
}

TEST(InstitutionShares, AShareGrowsOnlyWhileNobodyIsKeptWaiting) {
  const Asker payroll{.institution = 1, .work = Work::operations, .amount = 1000, .gap = 4ms};
  const auto served_in = [&](Duration length) {
    return play({bystander, payroll}, length, 10s).back().served;
  };
  EXPECT_GT(served_in(10s), 2'300'000U);
  EXPECT_LT(served_in(20s) - served_in(11s), 500'000U);
}

TEST(InstitutionShares, ThoseThatAreBusyTogetherAreSoonNotHeldBack) {
  const Asker busy{.work = Work::operations, .amount = 1000, .gap = 4ms};
  std::vector askers(2, busy);
  askers.back().institution = 1;
  for (const Asker& asker : play(askers)) EXPECT_GT(asker.served / seconds, 230'000U);
}

}  // namespace
}  // namespace keelhold
