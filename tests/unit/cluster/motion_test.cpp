#include <gmock/gmock.h>

#include <regex>

#include "cluster/plain_words.hpp"
#include "cluster/recover.hpp"
#include "fakes/delegations.hpp"
#include "fuzz/specimens.hpp"
#include "os/cluster_files.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

using testing::HasSubstr;
using testing::Not;

// Which alternative each variant within the value holds.
template <class T>
void add_alternatives(const T& value, std::vector<std::size_t>& found) {
  if constexpr (codec::is_a<T, std::variant>) {
    found.push_back(value.index());
    std::visit([&](const auto& inner) { add_alternatives(inner, found); }, value);
  } else if constexpr (std::is_aggregate_v<T> && !codec::Raw<T> && !std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { add_alternatives(field, found); });
  }
}

// Drawn from the types themselves, so a new kind of motion or order is among them at once.
std::vector<Matter> every_kind_of_matter() {
  fakes::Random random(1);
  std::set<std::vector<std::size_t>> seen;
  std::vector<Matter> matters;
  for (int draw = 0; draw < 10'000; ++draw) {
    Matter matter;
    fuzz::fill(matter, random);
    // No motion with an ill-formed one is read at all.
    if (auto* next = std::get_if<Delegation>(&matter)) *next = fakes::delegation(1);
    if (auto* order = std::get_if<DelegatedMotion>(&matter)) order->under = fakes::delegation(1);
    std::vector<std::size_t> kind;
    add_alternatives(matter, kind);
    if (seen.insert(kind).second) matters.push_back(matter);
  }
  EXPECT_GE(matters.size(), std::variant_size_v<Matter> - 1 + std::variant_size_v<NumberedAction>);
  // These have words of their own.
  matters.insert(matters.end(),
                 {Founding{{"allow_no_sandbox = true\n\nname = \"\\\"\n"}}, order_to_spend(7)});
  return matters;
}

// Every optional part is present and no list is empty, fields that are added later too.
Genesis fullest_genesis() {
  fakes::Random random(2);
  Genesis genesis;
  fuzz::fill(genesis, random);
  const Genesis sound = fakes::TestCluster({.seats = 6}).cluster().genesis();
  genesis.seats.resize(sound.seats.size(), genesis.seats.front());
  const auto constrained = [](auto& one) {
    return std::tie(one.faults, one.operators, one.operator_threshold, one.opening, one.max_lease,
                    one.segment_bits, one.checkpoint_blocks, one.checkpoint_operations);
  };
  constrained(genesis) = constrained(sound);
  // With nothing unproved and nothing invented, the fewest sentences are needed.
  genesis.descent->proved_size = genesis.descent->journal_size = 5;
  genesis.descent->renumbering.positions.leaps = {{2, 1000}};
  genesis.invented->segments = 0;
  return genesis;
}

// Without the cluster's id, which any change to a genesis file alters and which tells a reader nothing.
std::string words_of(const Motion& motion, const Cluster* known = nullptr) {
  std::string words = fmt::to_string(fmt::join(describe(motion, known), "\n"));
  const std::string id = to_hex(digest_of(motion.genesis));
  for (std::size_t at = 0; (at = words.find(id)) != std::string::npos;) words.erase(at, id.size());
  return words;
}

// `read` gives the words for a motion, or nothing if it refuses it.
void change_each_byte(const Motion& motion,
                      const std::function<std::optional<std::string>(const Motion&)>& read) {
  Bytes bytes = encode(motion);
  const std::string original = read(decode_motion(bytes).value()).value();
  ASSERT_FALSE(std::regex_search(original, std::regex("[0-9a-f]{65}")))
      << "a dump is not words: " << original;
  std::set<Digest> readings{sha256({bytes_of(original)})};
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    for (const u8 bit : {0x01, 0x80}) {
      bytes[index] ^= bit;
      const auto changed = decode_motion(bytes);
      if (const auto words = changed ? read(*changed) : std::nullopt) {
        ASSERT_TRUE(readings.insert(sha256({bytes_of(*words)})).second)
            << "byte " << index << " of " << bytes.size() << " is not shown in:\n"
            << original;
      }
      bytes[index] ^= bit;
    }
  }
}

TEST(Motions, EveryByteOfEveryKindIsShownOrRefused) {
  for (const Genesis& genesis : {fakes::TestCluster().cluster().genesis(), fullest_genesis()}) {
    const Cluster own = Cluster::from(genesis).value();
    for (const Matter& matter : every_kind_of_matter()) {
      change_each_byte({genesis, matter}, [](const Motion& motion) { return words_of(motion); });
      change_each_byte({genesis, matter}, [&](const Motion& motion) {
        return check_concerns(motion, own, "/nonexistent") ? std::optional(words_of(motion, &own))
                                                           : std::nullopt;
      });
    }
  }
}

class Foundings : public testing::Test {
 protected:
  static Motion founding(const Genesis& genesis) { return {genesis, Founding{}}; }

  Genesis recovery() const {
    Genesis next = lost.genesis();
    next.descent = Descent{.origin = lost.id(), .parent = lost.id(), .survivors = {0, 1}};
    return next;
  }

  const Cluster lost = fakes::TestCluster().cluster();
};

TEST_F(Foundings, SayWhatTimeTheLedgerHas) {
  Genesis next = recovery();
  next.descent->time = Time{4'102'444'800s};
  EXPECT_THAT(words_of(founding(next)), HasSubstr("2100-01-01T00:00:00"));
}

TEST_F(Foundings, SayThatHistoryIsInvented) {
  Genesis trial = lost.genesis();
  EXPECT_THAT(words_of(founding(trial)), Not(HasSubstr("INVENTED")));
  trial.invented = HistoryPlan{.segments = 10};
  EXPECT_THAT(words_of(founding(trial)), HasSubstr("160 INVENTED transfers"));
}

TEST_F(Foundings, ShowTheGenesisFileWhateverNumberTheirListHas) {
  Genesis trial = lost.genesis();
  trial.invented = HistoryPlan{.segments = 10};
  const Cluster deployed = Cluster::from(trial).value();
  EXPECT_THAT(words_of({trial, Founding{.images = {2}}}, &deployed), HasSubstr("160 INVENTED transfers"));
}

TEST_F(Foundings, AreRefusedWhileAWithdrawalCannotBeLookedFor) {
  const Scratch scratch;
  EXPECT_TRUE(check_concerns(founding(recovery()), lost, scratch.path));
  // A link to itself cannot be examined, even by root.
  const std::filesystem::path file = withdrawal_file(scratch.path, digest_of(recovery()));
  std::filesystem::create_symlink(file, file);
  EXPECT_FALSE(check_concerns(founding(recovery()), lost, scratch.path));
}

TEST_F(Foundings, CannotHoldRebuildsUp) {
  Genesis slow = lost.genesis();
  slow.min_handover_gap = 959s;
  EXPECT_FALSE(decode_motion(encode(founding(slow))));
}

TEST_F(Foundings, OfARecoveryCannotChangeHowTheLedgerBegan) {
  Genesis next = recovery();
  EXPECT_TRUE(check_concerns(founding(next), lost, "/nonexistent"));
  ++next.opening.balance;
  EXPECT_FALSE(check_concerns(founding(next), lost, "/nonexistent"));
}

// Its findings would be read with another f: three logs of seven would be "Complete".
TEST_F(Foundings, OfARecoveryCannotChangeTheNumberOfSeats) {
  Genesis next = recovery();
  const auto stating_f = [&] { return Motion{next, Founding{{.recovery = {RecoveryTerms{1}}}}}; };
  EXPECT_TRUE(check_concerns(stating_f(), lost, "/nonexistent"));
  next.seats.resize(7, next.seats.front());
  EXPECT_FALSE(check_concerns(founding(next), lost, "/nonexistent"));
  EXPECT_FALSE(check_concerns(stating_f(), lost, "/nonexistent"));
}

// Five logs of 13 vouch for every saved transfer if f is 4, and for nothing if it was 2.
TEST_F(Foundings, OfARecoveryStateTheFindingsByTheLostClustersF) {
  const Cluster with_spares = fakes::TestCluster({.seats = 13, .faults = 2}).cluster();
  Genesis next = with_spares.genesis();
  next.faults = {};
  next.descent = Descent{.origin = with_spares.id(), .parent = with_spares.id(), .survivors = {0, 1, 2, 3, 4}};
  const auto stating = [&](u8 faults) { return Motion{next, Founding{{.recovery = {RecoveryTerms{faults}}}}}; };
  EXPECT_THAT(words_of(stating(2)),
              testing::AllOf(HasSubstr("on which 3 seats agree"), Not(HasSubstr("every saved transfer"))));
  EXPECT_TRUE(check_concerns(stating(2), with_spares, "/nonexistent"));
  EXPECT_FALSE(check_concerns(stating(4), with_spares, "/nonexistent"));
  EXPECT_FALSE(check_concerns(founding(next), with_spares, "/nonexistent"));
}

TEST_F(Foundings, OfARecoveryShowEveryByteOfItsTerms) {
  const RecoveryTerms terms{1, 3, fakes::delegation(2), {{1, 1}, {4, 6}}};
  const Motion motion{recovery(), Founding{{.recovery = {terms}}}};
  EXPECT_THAT(words_of(motion), testing::AllOf(HasSubstr("segments 4 to 6"), HasSubstr("positions 64 to 111"),
                                               Not(HasSubstr("every saved transfer is here"))));
  change_each_byte(motion, [](const Motion& changed) { return words_of(changed); });
}

TEST_F(Foundings, OfASecondRecoveryDoNotVouchForTheFirst) {
  Genesis next = recovery();
  EXPECT_THAT(words_of(founding(next)), Not(HasSubstr("itself recovered")));
  next.descent->origin[0] ^= 1;
  EXPECT_THAT(words_of(founding(next)), HasSubstr("itself recovered"));
}

// Members pay again from that list, and whoever ran the recovery hands it out.
TEST_F(Foundings, OfARecoveryNameTheListOfWhatIsLeftOut) {
  const Examination own{*recovery().descent, "transfer,1,6,1,3,100,00\n"};
  const auto naming = [&](const std::string& list) {
    return Motion{recovery(), Founding{{.recovery = {own.terms}, .left_out = sha256({bytes_of(list)})}}};
  };
  EXPECT_TRUE(own.is_stated_in(naming(own.left_out)));
  EXPECT_THAT(words_of(naming(own.left_out)), HasSubstr(to_hex(own.left_out_digest())));
  EXPECT_FALSE(own.is_stated_in(naming("transfer,1,6,1,4,100,00\n")));
  EXPECT_FALSE(own.is_stated_in(founding(recovery())));
}

TEST_F(Foundings, VouchForSavedTransfersOnlyWithEnoughIntactLogs) {
  Genesis next = recovery();
  EXPECT_THAT(words_of(founding(next)), HasSubstr("every saved transfer is here"));
  EXPECT_THAT(words_of(founding(next)), HasSubstr("NOT known")) << "one of two survivors may be lying";
  Genesis with_three = next;
  with_three.descent->survivors = {0, 1, 2};
  EXPECT_THAT(words_of(founding(with_three)),
              testing::AllOf(HasSubstr("Complete"), Not(HasSubstr("NOT known"))));
  next.descent->flaws = {{1, LogFlaw::Kind::damaged}};
  EXPECT_THAT(words_of(founding(next)), testing::AllOf(HasSubstr("seat 1 is damaged"), HasSubstr("NOT known"),
                                                       Not(HasSubstr("every saved transfer is here"))));
}

}  // namespace
}  // namespace keelhold
