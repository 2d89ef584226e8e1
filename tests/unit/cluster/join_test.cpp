// Whoever deploys writes every byte of what a machine is handed, and must decide nothing with it.

#include "cluster/join.hpp"

#include <gmock/gmock.h>

#include "cluster/deploy.hpp"
#include "fakes/fake_store.hpp"
#include "fakes/test_cluster.hpp"
#include "ledger/preload.hpp"
#include "os/disk_files.hpp"
#include "storage/checkpoint_file.hpp"
#include "unit/host/built_images.hpp"
#include "unit/host/scratch.hpp"
#include "warden/shell/office.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using fakes::test_key;
using testing::HasSubstr;

// By name. A link counts as its target's name, and a directory as empty.
using Tree = std::map<fs::path, Bytes>;

Tree tree_under(const fs::path& root) {
  Tree tree;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    Bytes& bytes = tree[entry.path().lexically_relative(root)];
    if (entry.is_symlink()) {
      bytes = encode(fs::read_symlink(entry).string());
    } else if (entry.is_regular_file()) {
      bytes = load_file(entry, 64 * mib).value();
    }
  }
  return tree;
}

void put(const fs::path& file, ByteView bytes) {
  ASSERT_TRUE(store_file(file, bytes, Readers::everyone));
}

// One machine holds seat 0's warden, first replica host and first vault host.
class Joining : public testing::Test {
 protected:
  void SetUp() override {
    write_images(scratch.path / "built", "alder");
    plan.seats = loopback_seats(4).value();
    plan.keys = {{operators[0].public_key(), operators[1].public_key(), test_key("absent").public_key()},
                 test_key("clerk").public_key(),
                 test_key("console").public_key(),
                 {test_key("gateway").public_key()}};
    for (const SeatPlan& hosts : plan.seats) {
      const std::size_t seat = plan.keys->seats.size();
      const auto keys_of = [&](const char* role, std::size_t count) {
        std::vector<PublicKey> keys;
        while (keys.size() < count)
          keys.push_back(test_key(fmt::format("seat{}-{}{}", seat, role, keys.size())).public_key());
        return keys;
      };
      plan.keys->seats.push_back({test_key(fmt::format("seat{}", seat)).public_key(),
                                  keys_of("replica", hosts.replica_hosts.size()),
                                  keys_of("vault", hosts.vault_hosts.size())});
    }
    found();
  }

  void found() {
    founding = deploy(plan, scratch.path / "built", handout).value();
    id = digest_of(founding.genesis);
    hand_out_signed(founding);
  }

  // A recovery of that cluster, after it has sealed two segments.
  void found_recovery() {
    const Cluster lost = founding.cluster();
    const auto files = open_disk_files(handout.recovered()).value();
    auto ledger = preload_history(
        lost, plan.keys->gateways, {1, 2, Time{1'700'000'000s}}, 1,
        [&](const SealedSegment& segment) { return fakes::put_segment(lost, *files, segment); });
    const Digest pages = CheckpointFile::write(*files, Height{}, ledger->snapshot())->name().manifest;
    const u64 size = ledger->journal().size();
    const Descent descent{id, id, pages, Time{1'700'000'000s}, size, ledger->journal().root(), size, {0, 1}};
    Genesis next = lost.genesis();
    next.descent = descent;
    founding = {next, founding.matter};
    id = digest_of(next);
    hand_out_signed(founding);
  }

  void hand_out_signed(Motion motion) const {
    motion.sign({{0, operators[0]}, {1, operators[1]}});
    ASSERT_TRUE(store_motion(motion, handout.founding_motion()));
  }

  void make_keys() const {
    fs::remove_all(machine.root());
    for (const fs::path& file :
         {machine.warden_home(0) / unused_key_name, machine.host_home("seat0-replica0") / "key",
          machine.host_home("seat0-vault0") / "key"}) {
      ASSERT_TRUE(store_key_seeds(file, {&test_key(file.parent_path().filename().string()).seed(), 1}));
    }
  }

  // Empty if it joined.
  std::string refusal() const {
    const Tree before = tree_under(machine.root());
    const auto joined = join(id, handout, machine, {}, false);
    if (joined) return "";
    EXPECT_EQ(tree_under(machine.root()), before);
    return joined.error().message;
  }

  std::string refusal_on_a_new_machine() const {
    make_keys();
    return refusal();
  }

  // Changes each file of the handout in turn, so a file that is added to it later is covered too.
  void expect_no_file_to_matter() const {
    ASSERT_EQ(refusal_on_a_new_machine(), "");
    const Tree honest = tree_under(machine.root());
    for (const auto& [name, bytes] : tree_under(handout.root())) {
      if (bytes.empty()) continue;
      for (const std::size_t at : {std::size_t{0}, bytes.size() / 2, bytes.size() - 1}) {
        Bytes changed = bytes;
        changed[at] ^= 1;
        put(handout.root() / name, changed);
        if (refusal_on_a_new_machine().empty()) {
          EXPECT_TRUE(tree_under(machine.root()) == honest) << name << ", byte " << at;
        }
      }
      put(handout.root() / name, bytes);
    }
  }

  const Scratch scratch;
  const ClusterDirectory handout{scratch.path / "handout"};
  const ClusterDirectory machine{scratch.path / "machine"};
  const std::array<SigningKey, 2> operators{test_key("first operator"), test_key("second operator")};
  ClusterPlan plan{.opening = {.accounts = 10, .gateways = 1, .institutions = 1, .balance = 100},
                   .segment_bits = 4};
  Motion founding;
  Digest id{};
};

TEST_F(Joining, NoChangeToAFileOfTheHandoutChangesTheMachine) {
  EXPECT_FALSE(fs::exists(handout.wardens()) || fs::exists(handout.hosts()));
  expect_no_file_to_matter();
}

TEST_F(Joining, NoChangeToARecoveredLedgerChangesTheMachine) {
  found_recovery();
  expect_no_file_to_matter();
}

TEST_F(Joining, TakesNoStateAndNoLinkFromTheHandout) {
  ASSERT_EQ(refusal_on_a_new_machine(), "");
  const Tree honest = tree_under(machine.root());
  for (const auto& [name, bytes] : honest) {
    if (!bytes.empty() && !fs::exists(handout.root() / name) && name != "images/approved")
      put(handout.root() / name, bytes_of("planted"));
  }
  put(handout.warden_home(0) / "state", bytes_of("planted"));
  fs::create_symlink("/dev/shm", handout.host_home("seat0-vault0") / "disks");
  ASSERT_EQ(refusal_on_a_new_machine(), "");
  EXPECT_TRUE(tree_under(machine.root()) == honest);
}

TEST_F(Joining, RefusesAMachineThatHoldsMoreThanItsKeys) {
  make_keys();
  fs::create_symlink("/dev/shm", machine.host_home("seat0-replica0") / "disks");
  EXPECT_THAT(refusal(), HasSubstr("disks is in the way"));
  make_keys();
  put(machine.warden_home(0) / "state", bytes_of("planted"));
  EXPECT_THAT(refusal(), HasSubstr("state is in the way"));
  ASSERT_EQ(refusal_on_a_new_machine(), "");
  EXPECT_THAT(refusal(), HasSubstr("joins once"));
}

TEST_F(Joining, TakesVolumesThatAreMountedAndEmpty) {
  make_keys();
  const fs::path home = machine.host_home("seat0-vault0");
  for (const fs::path& volume : {home / "witness", machine.host_home("seat0-replica0") / "disks"})
    fs::create_directories(volume / "lost+found");
  put(home / "witness" / "planted", bytes_of("votes"));
  EXPECT_THAT(refusal(), HasSubstr("planted is in the way"));
  fs::remove(home / "witness" / "planted");
  EXPECT_EQ(refusal(), "");
}

TEST_F(Joining, SendsAHostThatWasAddedLaterToTheGuide) {
  ASSERT_TRUE(store_key_seeds(machine.host_home("seat0-vault9") / "key", {&test_key("added").seed(), 1}));
  EXPECT_THAT(join(id, handout, machine, {}, true).error().message, HasSubstr("join with no key"));
}

TEST_F(Joining, DoesNotTakeAnUnreadableListOfWardensForNone) {
  // A link to itself cannot be examined, even by root.
  fs::create_symlink(handout.warden_list(), handout.warden_list());
  EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr(warden_list_name));
}

TEST_F(Joining, NeedsTheOperatorsSignaturesOnTheFoundingThatTheyNamed) {
  founding.sign({{0, operators[0]}});
  ASSERT_TRUE(store_motion(founding, handout.founding_motion()));
  EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr("1 more of the operators"));

  Motion rival{founding.genesis, founding.matter};
  rival.genesis.operators[2] = test_key("deployer").public_key();
  hand_out_signed(rival);
  EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr("does not found"));
}

// An ordinary list of images shows its signers no settings, and with --dir no genesis file.
TEST_F(Joining, TakesNoSignatureOnAListOfImagesForOneOnAFounding) {
  Motion list{founding.genesis, std::get<Founding>(founding.matter).images};
  list.sign({{0, operators[0]}, {1, operators[1]}});
  ASSERT_TRUE(store_motion(list, handout.founding_motion()));
  EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr("does not found"));
  ASSERT_TRUE(store_motion({founding.genesis, founding.matter, list.signatures}, handout.founding_motion()));
  EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr("has been changed"));
}

TEST_F(Joining, RefusesASignedPlanThatCouldHaveMisledItsReaders) {
  const std::string proper = std::get<Founding>(founding.matter).settings.plan;
  const auto refusal_of = [&](const std::string& was, const std::string& is) {
    std::get<Founding>(founding.matter).settings.plan =
        std::string(proper).replace(proper.find(was), was.size(), is);
    founding.genesis.salt = std::get<Founding>(founding.matter).salt();
    id = digest_of(founding.genesis);
    hand_out_signed(founding);
    return refusal_on_a_new_machine();
  };
  EXPECT_THAT(
      refusal_of("allow_no_sandbox = false", "# allow_no_sandbox = false\n\"allow_no_s\\u0061ndbox\" = true"),
      HasSubstr("not as `deploy` writes it"));
  EXPECT_THAT(refusal_of("opening_balance = 100", "opening_balance = 1"), HasSubstr("different ledgers"));
  EXPECT_THAT(refusal_of(to_string(plan.seats[1].replica_hosts[0]), "192.0.2.1:7000"),
              HasSubstr("seat 1 differently"));
}

// The id is all that a machine's owner has from the operators. If they could sign a second founding under it
// in place of one that they had withdrawn, the deployer could hand out the first.
TEST_F(Joining, OneIdNamesOneFounding) {
  ASSERT_EQ(refusal_on_a_new_machine(), "");
  const auto expect_refusal = [&](const std::function<void(Founding&)>& change) {
    Motion second = founding;
    change(std::get<Founding>(second.matter));
    ASSERT_TRUE(store_motion(second, scratch.path / "to be signed"));
    EXPECT_FALSE(load_motion(scratch.path / "to be signed"));
    hand_out_signed(second);
    EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr("made for another"));
  };
  expect_refusal([](Founding& second) {
    const std::string sandboxed = "allow_no_sandbox = false";
    std::string& text = second.settings.plan;
    text.replace(text.find(sandboxed), sandboxed.size(), "allow_no_sandbox = true");
  });
  expect_refusal([](Founding& second) { second.settings.console = test_key("deployer").public_key(); });
  expect_refusal([](Founding& second) { second.images.compilations[0].allocators[0].name = "other.a"; });
}

// Checksums stop a flipped bit, but a deployer can write them anew.
TEST_F(Joining, RefusesAWellFormedLedgerThatTheOperatorsDidNotSign) {
  found_recovery();
  Genesis richer = founding.genesis;
  richer.descent.reset();
  ++richer.opening.balance;
  auto other = preload_history(Cluster::from(richer).value(), plan.keys->gateways, {}, 1,
                               [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  const auto files = open_disk_files(handout.recovered()).value();
  ASSERT_TRUE(CheckpointFile::write(*files, Height{}, other->snapshot()));
  EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr("lacks the checkpoint that the genesis file names"));
}

TEST_F(Joining, TellsAMachineThatTheDeployerPutAnotherKeyInItsPlace) {
  plan.keys->seats[0].replica_hosts[0] = test_key("deployer").public_key();
  found();
  EXPECT_THAT(refusal_on_a_new_machine(), HasSubstr("signed another key"));
}

}  // namespace
}  // namespace keelhold
