#pragma once

#include <functional>
#include <map>

#include "base/files.hpp"
#include "fakes/random.hpp"

namespace keelhold::fakes {

// A directory in memory that knows what has been synced, and can lose the rest. As in Linux, the writes that
// a failed sync was meant for stay readable, but no later sync makes them durable.
class MemoryFiles final : public Files {
 public:
  MemoryFiles();
  MemoryFiles(const MemoryFiles&) = delete;
  MemoryFiles& operator=(const MemoryFiles&) = delete;

  Expected<std::shared_ptr<File>> create(const std::string& name) override;
  Expected<std::shared_ptr<File>> open(const std::string& name) override;
  Expected<std::vector<std::string>> list() override;
  Expected<> rename(const std::string& from, const std::string& to) override;
  Expected<> remove(const std::string& name) override;
  Expected<> sync_names() override;

  // Loses all that was not synced.
  void cut_power();
  // Keeps a random part of what was not synced: any sectors of any writes, and the earlier changes of names.
  void cut_power(Random& random);

  // After `changes` more writes, syncs or changes of names, every one fails until repair(). `on_failure`
  // runs inside the first that does.
  void fail_after(u64 changes, std::function<void()> on_failure = {});
  // Until repair(), a read fails if `is_unlucky` says so of the bytes that it would return.
  void fail_reads(std::function<bool(ByteView)> is_unlucky);
  void repair();
  // Every list, open, size and read asks `fails_now`, and fails as unreadable if it says so. Only another
  // call ends this, with an empty function.
  void set_unreadable(std::function<bool()> fails_now);

  // The rest act from outside, and what they do is durable at once.
  void wipe();
  // Becomes what `other` holds now.
  void copy_from(const MemoryFiles& other);
  void put(const std::string& name, Bytes bytes);
  // Also for whoever has the file open. What was not synced stays so.
  void flip_bit(const std::string& name, u64 bit);
  // No read of the sector that holds this byte succeeds, until it is written or mended. A copy has no bad
  // ones.
  void spoil_sector(const std::string& name, u64 offset);
  // False if that sector was not bad.
  bool mend_sector(const std::string& name, u64 offset);
  // Null if there is no such file.
  const Bytes* peek(const std::string& name) const;
  // What would be left of it after cut_power().
  const Bytes* peek_synced(const std::string& name) const;

  std::vector<std::string> names() const;

 private:
  struct Inode;
  struct Fuse;
  class OpenFile;
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  struct NameChange {
    std::string removed;
    std::string added;
    std::shared_ptr<Inode> inode;
  };

  static void apply(const NameChange& change, Names& names);
  void change_names(NameChange change);

  std::shared_ptr<Fuse> fuse_;
  Names names_;
  Names synced_names_;
  std::vector<NameChange> unsynced_names_;
};

}  // namespace keelhold::fakes
