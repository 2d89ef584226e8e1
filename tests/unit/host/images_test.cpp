#include "host/images.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "fakes/test_cluster.hpp"
#include "os/cluster_files.hpp"
#include "unit/host/built_images.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using fakes::TestCluster;

class ImagesTest : public testing::Test {
 protected:
  ImageList propose(const std::string& name) {
    write_images(scratch_.path / name, name, object_);
    return file_images(cluster_.cluster(), scratch_.path / name, store_).value();
  }

  Approval sign(const ImageList& list, const std::vector<SigningKey>& keys = {TestCluster::operator_key(0),
                                                                              TestCluster::operator_key(1)}) {
    Approval approval{list};
    for (u16 index = 0; index < keys.size(); ++index) {
      approval.signatures.push_back({index, cluster_.cluster().sign(keys[index], digest_of(approval.list))});
    }
    return approval;
  }

  Expected<> install(const Approval& approval) {
    return install_approval(cluster_.cluster(), approval, store_);
  }
  Expected<> approve(const std::string& name) { return install(sign(propose(name))); }

  Expected<Image> load(const ApprovedImages& images, const std::string& name, Role role, u8 layout = 0) {
    return link_image(cluster_.cluster(), images.list(), store_, 0, name + "0-a", role, {layout});
  }

  ApprovedImages start_host() { return {cluster_.cluster(), 0, Role::replica, store_, scratch_.path / "memory"}; }

  const Bytes object_ = load_file(INTRUDER_OBJECT, 64 * mib).value();
  Scratch scratch_;
  TestCluster cluster_;
  fs::path store_ = scratch_.path / "store";
};

TEST_F(ImagesTest, AWithdrawalDoesNotUndoAnUpgradeThatOvertookIt) {
  ASSERT_TRUE(approve("one"));
  ImageList withdrawal = propose("one");
  ++withdrawal.version;
  ASSERT_TRUE(approve("two"));
  propose("one");  // its programs are there again
  const auto installed = install(sign(withdrawal));
  ASSERT_FALSE(installed);
  EXPECT_EQ(installed.error().message, "list 2 has been approved since this was proposed: propose it again");
}

TEST_F(ImagesTest, NorDoesASecondWithdrawalFromAnOfficeThatMissedTheUpgrade) {
  ASSERT_TRUE(approve("one"));
  const ImageList founding = list_in_force(cluster_.cluster(), store_).value();
  const auto withdrawal_after = [](ImageList list) {
    list.replaces = approved_by(list);
    list.withdraws = Digest{};
    list.version += 2;
    return list;
  };
  const ImageList second = withdrawal_after(withdrawal_after(founding));
  ASSERT_TRUE(approve("two"));
  const ImageList upgrade = list_in_force(cluster_.cluster(), store_).value();
  ApprovedImages images = start_host();
  const auto version_after = [&](const ImageList& list) {
    EXPECT_TRUE(store_file(store_ / "approved", encode(sign(list)), Readers::everyone));
    EXPECT_TRUE(images.refresh());
    return images.list().version;
  };
  EXPECT_EQ(version_after(upgrade), 2U);
  EXPECT_EQ(version_after(second), 2U);
  EXPECT_EQ(version_after(withdrawal_after(upgrade)), 4U);
  EXPECT_EQ(version_after(withdrawal_after(withdrawal_after(upgrade))), 6U);
}

TEST_F(ImagesTest, NorDoesAWithdrawalBringBackImagesThatWereWithdrawn) {
  ASSERT_TRUE(approve("one"));
  ImageList withdrawal = propose("one");
  ImageList other = propose("abandoned");  // its office has that list in force, and withdraws another
  withdrawal.withdraws = digest_of(other);
  withdrawal.version = 3;
  other = {4, other.compilations, 2, Digest{}};
  EXPECT_FALSE(follows(other, withdrawal));
}

TEST_F(ImagesTest, AListWhoseProgramIsDamagedIsRefusedAndTheLastOneStays) {
  ASSERT_TRUE(approve("one"));
  const ImageList list = propose("two");
  const Image image = link_image(cluster_.cluster(), list, store_, 0, "two0-a", Role::replica, {}).value();
  fs::resize_file(image.path.string() + ".o", 1000);
  EXPECT_FALSE(install(sign(list)));
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  EXPECT_TRUE(load(images, "one", Role::replica));
}

TEST_F(ImagesTest, AHostKeepsItsListUntilItCanReadTheNextOnesPrograms) {
  ASSERT_TRUE(approve("one"));
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  const ImageList list = propose("two");
  fs::remove(link_image(cluster_.cluster(), list, store_, 0, "two0-a", Role::replica, {}).value().path.string() + ".o");
  ASSERT_TRUE(store_file(store_ / "approved", encode(sign(list)), Readers::everyone));
  EXPECT_FALSE(images.refresh());
  EXPECT_TRUE(images.ignores_store());
  EXPECT_TRUE(load(images, "one", Role::replica));
  propose("two");
  EXPECT_TRUE(images.refresh());
  EXPECT_TRUE(load(images, "two", Role::replica));
}

TEST_F(ImagesTest, SubmittingThePresentListAgainKeepsTheProgramsOfAProposal) {
  const Approval present = sign(propose("one"));
  ASSERT_TRUE(install(present));
  const Approval next = sign(propose("two"));
  ASSERT_TRUE(install(present));
  EXPECT_TRUE(install(next));
}

TEST_F(ImagesTest, AHostGivesUpOnlyTheAbandonedListForAWithdrawal) {
  ASSERT_TRUE(approve("one"));
  ImageList withdrawal = propose("one");
  ++withdrawal.version;
  const ImageList abandoned = propose("abandoned");
  const ImageList upgrade = propose("two");
  ASSERT_TRUE(install(sign(upgrade)));
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  const auto version_after_withdrawing = [&](const ImageList& list) {
    withdrawal.withdraws = digest_of(list);
    EXPECT_TRUE(store_file(store_ / "approved", encode(sign(withdrawal)), Readers::everyone));
    EXPECT_TRUE(images.refresh());
    return images.list().version;
  };
  EXPECT_EQ(version_after_withdrawing(abandoned), 2U);
  EXPECT_EQ(version_after_withdrawing(upgrade), 3U);
}

TEST_F(ImagesTest, AHostThatTookAnOvertakenWithdrawalSaysSoAndTakesTheListThatFollowsIt) {
  ASSERT_TRUE(approve("one"));
  ImageList withdrawal = propose("one");
  ++withdrawal.version;
  const ImageList upgrade = propose("two");
  ApprovedImages images = start_host();
  const auto version_after = [&](const ImageList& list) {
    EXPECT_TRUE(store_file(store_ / "approved", encode(sign(list)), Readers::everyone));
    EXPECT_TRUE(images.refresh());
    return images.list().version;
  };
  EXPECT_EQ(version_after(withdrawal), 3U);
  EXPECT_EQ(version_after(upgrade), 3U);
  EXPECT_TRUE(images.ignores_store());
  version_after(withdrawal);  // the newest list is copied to the office
  EXPECT_EQ(version_after(propose("two")), 4U);
  EXPECT_FALSE(images.ignores_store());
}

TEST_F(ImagesTest, AChangedImageIsNotStarted) {
  ASSERT_TRUE(approve("one"));
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  const Image image = load(images, "one", Role::replica).value();
  ASSERT_TRUE(store_file(image.path.string() + ".o", object_, Readers::everyone));
  EXPECT_FALSE(load(images, "one", Role::replica));
  EXPECT_TRUE(load(images, "one", Role::vault));
  EXPECT_FALSE(load(images, "another", Role::vault));
}

TEST_F(ImagesTest, TooFewOperatorsApproveNothing) {
  EXPECT_FALSE(install(sign(propose("one"), {TestCluster::operator_key(0), TestCluster::warden_key(0)})));
  Approval approval{propose("one")};
  const OperatorSignature signature{
      0, cluster_.cluster().sign(TestCluster::operator_key(0), digest_of(approval.list))};
  approval.signatures = {signature, signature};
  ASSERT_TRUE(store_file(store_ / "approved", encode(approval), Readers::everyone));
  ApprovedImages images = start_host();
  EXPECT_FALSE(images.refresh());
  EXPECT_TRUE(images.list().compilations.empty());
}

TEST_F(ImagesTest, AHostNeverGoesBackToAnOlderList) {
  ASSERT_TRUE(approve("old"));
  fs::copy(store_, scratch_.path / "earlier", fs::copy_options::recursive);
  ASSERT_TRUE(approve("new"));
  ASSERT_TRUE(start_host().refresh());
  fs::copy(scratch_.path / "earlier", store_,
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  EXPECT_FALSE(load(images, "old", Role::replica));
  EXPECT_TRUE(load(images, "new", Role::replica));
}

TEST_F(ImagesTest, AFlippedBitInAHostsLastListRevivesNoOlderOne) {
  ASSERT_TRUE(approve("old"));
  fs::copy(store_ / "approved", scratch_.path / "earlier");
  ASSERT_TRUE(approve("new"));
  ASSERT_TRUE(start_host().refresh());
  fs::copy(scratch_.path / "earlier", store_ / "approved", fs::copy_options::overwrite_existing);
  // The second flip is survived only if the first was repaired.
  for (const std::size_t half : {0U, 1U}) {
    Bytes memory = load_file(scratch_.path / "memory", mib).value();
    memory.at(half * memory.size() / 2 + 100) ^= 1;
    ASSERT_TRUE(store_file(scratch_.path / "memory", memory, Readers::everyone));
    ApprovedImages images = start_host();
    ASSERT_TRUE(images.refresh());
    ASSERT_EQ(images.list().version, 2U);
  }
}

// A replica that was broken into could otherwise keep its own image approved, by filling the disk.
TEST_F(ImagesTest, AListThatCannotBeRememberedIsInForceAllTheSame) {
  ASSERT_TRUE(approve("old"));
  fs::copy(store_ / "approved", scratch_.path / "earlier");
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  ASSERT_TRUE(approve("new"));
  // No file can be made under this name, even by root.
  const fs::path obstacle = scratch_.path / "memory.partial";
  fs::create_directories(obstacle / "in the way");
  EXPECT_FALSE(images.refresh());
  EXPECT_EQ(images.list().version, 2U);

  fs::copy(scratch_.path / "earlier", store_ / "approved", fs::copy_options::overwrite_existing);
  fs::remove_all(obstacle);
  EXPECT_TRUE(images.refresh());
  EXPECT_EQ(start_host().list().version, 2U);
}

TEST_F(ImagesTest, AHostThatCannotReadItsLastListTakesNoOlderOne) {
  ASSERT_TRUE(approve("old"));
  fs::copy(store_ / "approved", scratch_.path / "earlier");
  ASSERT_TRUE(approve("new"));
  ASSERT_TRUE(start_host().refresh());
  fs::copy(scratch_.path / "earlier", store_ / "approved", fs::copy_options::overwrite_existing);
  // A link to itself cannot be opened, even by root.
  const fs::path memory = scratch_.path / "memory";
  fs::rename(memory, scratch_.path / "away");
  fs::create_symlink(memory, memory);
  ApprovedImages images = start_host();
  EXPECT_FALSE(images.refresh());
  EXPECT_TRUE(images.list().compilations.empty());
  fs::rename(scratch_.path / "away", memory);
  ASSERT_TRUE(images.refresh());
  EXPECT_TRUE(load(images, "new", Role::replica));
}

TEST_F(ImagesTest, ALayoutAlwaysGivesTheSameProgramAndAnotherLayoutMovesItsCode) {
  ASSERT_TRUE(approve("one"));
  ApprovedImages images = start_host();
  ASSERT_TRUE(images.refresh());
  const auto link = [&](u8 layout) { return load(images, "one", Role::replica, layout).value(); };
  EXPECT_EQ(link(2).digest, link(2).digest);
  // The program holds its seed, so differing digests would show nothing.
  const Bytes one = link(2).program;
  const Bytes other = link(4).program;
  std::size_t differing = 0;
  for (std::size_t at = 0; at < std::min(one.size(), other.size()); ++at) differing += one[at] != other[at];
  EXPECT_GT(differing, 1000U);
}

// A crash can only make a warden order another variant, so this covers every order of crashes.
TEST_F(ImagesTest, WhateverWardensOrderAtMostFSeatsCanRunACompilation) {
  write_images(scratch_.path / "one", "one", object_, 8);
  write_compilation(scratch_.path / "one" / "extra", 2, object_);
  for (const auto& [size, groups] : {std::pair<Seat, u8>(4, 4), {7, 4}, {10, 4}, {13, 4}, {6, 6}, {8, 8}, {9, 5}}) {
    const TestCluster sized({.seats = size});
    const Cluster& cluster = sized.cluster();
    const ImageList list = file_images(cluster, scratch_.path / "one", store_).value();
    EXPECT_EQ(list.compilations.size(), groups + 1U);
    std::map<std::string, std::set<Seat>> seats_of;
    for (Seat seat = 0; seat < size; ++seat) {
      EXPECT_GE(variants_for(cluster, list, seat).size(), 2U);
      for (const Variant& offered : variants_for(cluster, list, seat))
        seats_of[offered.compilation->name].insert(seat);
      for (const Compilation& ordered : list.compilations) {
        if (link_image(cluster, list, store_, seat, ordered.name + "-b", Role::replica, {}))
          seats_of[ordered.name].insert(seat);
      }
    }
    EXPECT_EQ(seats_of.size(), groups + 1U);
    for (const auto& [name, seats] : seats_of) EXPECT_LE(seats.size(), cluster.f()) << name << " of " << size;
  }
}

TEST_F(ImagesTest, SpareSeatsAreRefusedWithoutCompilationsOfTheirOwn) {
  write_images(scratch_.path / "one", "one", object_);
  const auto list = file_images(TestCluster({.seats = 9}).cluster(), scratch_.path / "one", store_);
  ASSERT_FALSE(list);
  EXPECT_TRUE(list.error().message.ends_with("`make spare-seats` builds")) << list.error().message;
  EXPECT_TRUE(check_compilations_suffice(Thresholds::of(15, 2).value()));
  EXPECT_FALSE(check_compilations_suffice(Thresholds::of(10, 1).value()));
}

TEST_F(ImagesTest, AListThatCannotKeepSeatsApartIsRefusedEvenIfItIsSigned) {
  const ImageList sound = propose("one");
  std::vector<ImageList> unsound(6, sound);
  unsound[0].compilations.pop_back();
  unsound[1].compilations[1].programs = sound.compilations[0].programs;
  unsound[2].compilations[2].allocators.pop_back();
  unsound[3].compilations[3].programs.pop_back();
  unsound[4].compilations[0].allocators[1] = sound.compilations[0].allocators[0];
  unsound[5].compilations.push_back(propose("two").compilations[0]);
  unsound[5].compilations.back().seat_group = 4;
  for (const ImageList& list : unsound) {
    EXPECT_FALSE(install(sign(list)));
    ASSERT_TRUE(store_file(store_ / "approved", encode(sign(list)), Readers::everyone));
    EXPECT_FALSE(start_host().refresh());
    fs::remove(store_ / "approved");
  }
  fs::remove_all(scratch_.path / "one" / "one3");
  EXPECT_FALSE(file_images(cluster_.cluster(), scratch_.path / "one", store_));
}

// Seat 0's hosts may still have the list before.
TEST_F(ImagesTest, ALaterListCannotMoveACompilationToOtherSeats) {
  ImageList list = propose("one");
  ASSERT_TRUE(link_image(cluster_.cluster(), list, store_, 0, "one0-a", Role::replica, {}));
  std::swap(list.compilations[0].seat_group, list.compilations[1].seat_group);
  EXPECT_FALSE(link_image(cluster_.cluster(), list, store_, 1, "one0-a", Role::replica, {}));
}

}  // namespace
}  // namespace keelhold
