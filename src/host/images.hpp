#pragma once

// An image store is a directory of unlinked programs and allocators filed by digest, and the operators'
// signed list of those that may run. Nothing in it is trusted: it may be copied to a host by any means.

#include <filesystem>
#include <set>

#include "base/files.hpp"
#include "host/image_list.hpp"
#include "protocol/agent_messages.hpp"
#include "protocol/request.hpp"

namespace keelhold {

// Where an agent keeps the newest approval that it has seen, in its home.
inline constexpr const char* approval_memory = "approved";

struct Approval {
  ImageList list;
  std::vector<OperatorSignature> signatures;
  // A cluster's first list is signed as part of its founding, together with settings that have this digest.
  // So is an upgrade's, with its terms.
  std::optional<Digest> founding_settings;

  // What the operators sign.
  Digest subject() const;
};

// The version of the list that approved these images. A withdrawal only approves them again.
u64 approved_by(const ImageList& list);
// Whether `list` may take the place of `last`.
bool follows(const ImageList& list, const ImageList& last);

// Version 0 if the store has none yet.
Expected<ImageList> list_in_force(const Cluster& cluster, const std::filesystem::path& store);

// Files `source`/<compilation>/{<program>.o,<allocator>.a} in the store. Returns the list that would approve
// those that the cluster's seats need, and no others. If `source` is another store, they are the ones in its list.
Expected<ImageList> file_images(const Cluster& cluster, const std::filesystem::path& source,
                                const std::filesystem::path& store);

// Files the programs of the list that is in force in `source`, the store of the cluster `lost`. Returns a
// first list that would approve them again, for seats with those thresholds.
Expected<ImageList> carry_images(const Cluster& lost, const Thresholds& thresholds, const std::filesystem::path& source,
                                 const std::filesystem::path& store);

// What file_images() would list. It writes nothing.
Expected<std::vector<Compilation>> compilations_in(const Thresholds& thresholds, const std::filesystem::path& source);

// Fails unless every compilation has a program for each role, and each of its files goes through the linker.
// Only a drill may run programs that have the drills' back door.
Expected<> check_runnable(const ImageList& list, const std::filesystem::path& store, bool is_drill);
// The same for images that are not filed yet.
Expected<> check_runnable(const std::filesystem::path& source, bool is_drill);

// The newest version of the ledger that every program of the list runs. The store must have them.
Expected<LedgerVersion> newest_version_run_by(const ImageList& list, const std::filesystem::path& store);
// Fails unless that is `version` or a later one, and they can read the cluster's genesis file.
Expected<> check_runs_version(const Cluster& cluster, const ImageList& list, const std::filesystem::path& store,
                              LedgerVersion version);

// Puts a signed list in force if the store has its very programs, and removes those that it leaves out.
Expected<> install_approval(const Cluster& cluster, const Approval& approval,
                            const std::filesystem::path& store);

// Fills a new store from another machine's: with the later of `first` and the list in force there, and that
// list's programs for `roles`. Each is checked on the way.
Expected<> import_images(const Cluster& cluster, const Approval& first, const std::set<Role>& roles,
                         const std::filesystem::path& source, const std::filesystem::path& store);

// The bytes that were checked are the bytes that run, whatever happens to the file afterwards.
struct Image {
  std::filesystem::path path;
  Digest digest{};
  Bytes program;
  LayoutSeed layout{};
};

// Checks the variant's files against the list, and links them. It takes too long for an event loop.
Expected<Image> link_image(const Thresholds& thresholds, const ImageList& list, const std::filesystem::path& store, Seat seat,
                           const std::string& variant, Role role, const LayoutSeed& layout);

// One host's view of a store.
class ApprovedImages {
 public:
  // The newest approval that the host has seen is kept in the mirrored file `memory`.
  ApprovedImages(const Cluster& cluster, Seat seat, Role role, std::filesystem::path store,
                 std::filesystem::path memory);

  // Fails if that file is from another release. One that is merely unreadable is tried again by refresh().
  static Expected<> check_release(Files& home, const std::string& memory);

  // Adopts the store's list if it is newer. If that is no good, the last good one stays in force. One that
  // cannot be remembered, as on a full disk, is in force all the same, and this fails until it has been.
  Expected<> refresh();

  const Thresholds& thresholds() const { return cluster_; }
  const ImageList& list() const { return list_; }
  // At the last refresh(), the store's list was not list().
  bool ignores_store() const { return ignores_store_; }

 private:
  Expected<> adopt();
  Expected<> check_programs(const ImageList& list) const;
  Expected<> recall();
  Expected<> remember();

  const Cluster& cluster_;
  Seat seat_;
  Role role_;
  std::filesystem::path store_;
  std::filesystem::path memory_;
  ImageList list_;
  bool ignores_store_ = false;
  Bytes unsaved_;  // its approval, until that is in `memory_`
};

}  // namespace keelhold
