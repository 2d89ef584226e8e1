#pragma once

// The keys of an old outbox, converted into an immutable file beside it. The outbox stays the original: a
// file that is missing, damaged or made from another copy is made again.
//
//   records   for each key, its length, a checksum, its name and its OldKey. Each starts at a multiple of 16
//   index     what it was made from, the unfinished payments, and a Slot for each key. It stays in memory
//   trailer   where the index starts, and its checksum

#include "base/files.hpp"
#include "gateway/old_outbox.hpp"

namespace keelhold {

struct OldKeyMatch {
  std::optional<OldKey> key;
  bool has_other_form = false;  // of the same key, as key_forms.hpp has them. Set only without `key`
};

// Any thread may use one. What returns an Expected blocks.
class OldKeyFile {
 public:
  // Converts the outbox first if need be. An error that is not is_unreadable() means that the outbox is
  // missing, damaged, old or another book's.
  static Expected<OldKeyFile> open(const std::filesystem::path& outbox, const OutboxOwner& owner);

  // From memory. If not, the outbox has no form of the key.
  bool may_hold(std::string_view key) const { return !slots_for(key).empty(); }
  // Every error is_unreadable(). After one, open the file anew.
  Expected<OldKeyMatch> find(std::string_view key) const;

  // As read_outbox() returned them.
  const std::vector<OldRecord>& unfinished() const { return index_.unfinished; }
  // The unfinished payment that once had this id, or null.
  const OldRecord* trace(TransferId id) const;

 private:
  struct Slot {
    u32 hash = 0;   // of the key's bare form
    u32 place = 0;  // its record's offset, over 16

    auto operator<=>(const Slot&) const = default;
  };

  struct Index {
    Digest source{};  // of the owner, and of the sizes and times of the outbox and its log
    std::vector<OldRecord> unfinished;
    std::vector<Slot> slots;  // sorted
  };

  OldKeyFile(std::filesystem::path path, std::shared_ptr<File> file, Index index);

  static Expected<OldKeyFile> load(Files& files, const std::filesystem::path& path, const Digest& source);
  static Expected<> write(File& file, const std::filesystem::path& outbox, const OutboxOwner& owner,
                          const Digest& source);
  std::span<const Slot> slots_for(std::string_view key) const;

  std::filesystem::path path_;
  std::shared_ptr<File> file_;
  Index index_;
  std::map<TransferId, std::size_t> unfinished_by_id_;
};

}  // namespace keelhold
