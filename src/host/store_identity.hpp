#pragma once

// Whether the path of a vault host's store leads to a store of that seat. The store says whose it is (see
// history/store_marks.hpp), and the host's home records where it was, since an absent store can say nothing.
//
// Every call blocks as the store does. A failure that is_unreadable() proves nothing. Any other is a refusal.

#include "host/config.hpp"
#include "host/open_store.hpp"
#include "os/storage_identity.hpp"

namespace keelhold {

// A directory, or the URL of a bucket.
using StorePlace = std::variant<StorageId, std::string>;

Expected<StorePlace> place_of_store(const std::filesystem::path& store);

struct AdoptedStore {
  StorePlace place;
  StoreContents contents = StoreContents::none;
  bool is_replacement = false;  // it had no mark, and this host has used a store before
  std::string trouble;          // why it can only be read
  std::optional<SegmentNumber> accepted_below;
  std::optional<std::filesystem::space_info> room;  // of a directory
};

// For one thread, which must outlast it.
class StoreIdentity {
 public:
  StoreIdentity(const Cluster& cluster, const AgentConfig& config, std::filesystem::path home);

  // Makes the store only if this host has had none at that path, and marks it if it is nobody's yet.
  Expected<AdoptedStore> adopt();
  // For a command, if that fails: true if the store has this seat's mark. It passes over the record, since
  // an agent's unit has mount points that no other process sees.
  bool open_if_own();
  // Of the store that was last adopted.
  Expected<> mark_filled();
  // The same, on an operator's word. It also gives up what no seat can supply now.
  Expected<> accept();
  // The lost segments may be the newest, and then the store cannot tell accept() how far they go.
  Expected<> note_journal(SegmentNumber sealed, bool has_loss) const;

 private:
  // The contents of `store-in-use`.
  struct Record {
    std::filesystem::path store;
    std::filesystem::path volume;  // its mount point, unless the home has the same
    SegmentNumber end = 0;         // of the segments in the last store that counted as filled

    bool operator==(const Record&) const = default;
  };

  std::filesystem::path record_file() const { return home_ / "store-in-use"; }
  std::filesystem::path loss_file() const { return home_ / "lost-below"; }
  Expected<SegmentNumber> lost_below() const;
  Expected<std::optional<Record>> load_record() const;
  Expected<> update_record(const std::optional<Record>& known, SegmentNumber end) const;
  Expected<> check_present(const std::optional<Record>& known) const;
  Expected<AdoptedStore> examine(const std::optional<Record>& known);
  Expected<> write(const ObjectName& mark);

  std::filesystem::path store_;
  std::filesystem::path home_;
  Seat seat_;
  Digest cluster_;
  std::optional<Digest> parent_;  // a recovery may keep the lost cluster's stores
  StorePlace place_;
  std::optional<OpenStore> open_;
};

inline Expected<AdoptedStore> adopt_store(const Cluster& cluster, const AgentConfig& config,
                                          const std::filesystem::path& home) {
  return StoreIdentity(cluster, config, home).adopt();
}

// For a checker and its vault. It writes no mark, and succeeds only while `store` leads to `place`.
std::shared_ptr<StoreWriter> pinned_writer(std::shared_ptr<StoreWriter> writer, std::filesystem::path store,
                                           StorePlace place);

}  // namespace keelhold
