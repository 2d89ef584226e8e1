#include "fakes/memory_files.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

namespace keelhold::fakes {
namespace {

constexpr std::size_t sector_bytes = 512;

void write_into(Bytes& contents, u64 offset, ByteView bytes) {
  if (contents.size() < offset + bytes.size()) contents.resize(offset + bytes.size());
  std::ranges::copy(bytes, contents.begin() + static_cast<std::ptrdiff_t>(offset));
}

// Any of the write's sectors reach the disk, and the file may end anywhere inside it.
void tear_into(Bytes& contents, u64 offset, ByteView bytes, Random& random) {
  if (random.percent(50)) bytes = bytes.first(random.below(bytes.size() + 1));
  const u64 kept_percent = random.one_of<u64>({50, 90, 100});
  while (!bytes.empty()) {
    const std::size_t size = std::min<std::size_t>(bytes.size(), sector_bytes - offset % sector_bytes);
    if (random.percent(kept_percent)) write_into(contents, offset, bytes.first(size));
    offset += size;
    bytes = bytes.subspan(size);
  }
}

}  // namespace

struct MemoryFiles::Inode {
  struct Change {
    u64 offset = 0;
    std::optional<Bytes> written;  // nothing: truncated to `offset`
    bool is_abandoned = false;     // by a sync that failed
  };

  static void apply(const Change& change, Bytes& contents) {
    if (change.written) return write_into(contents, change.offset, *change.written);
    contents.resize(change.offset);
  }

  void change(Change next) {
    apply(next, current);
    unsynced.push_back(std::move(next));
  }

  void sync() {
    for (const Change& one : std::exchange(unsynced, {})) {
      if (!one.is_abandoned) apply(one, synced);
    }
  }

  void abandon_writes() {
    for (Change& one : unsynced) one.is_abandoned = one.written.has_value();
  }

  void keep_some(Random& random) {
    const u64 kept_percent = random.one_of<u64>({0, 50, 100});
    for (const Change& one : unsynced) {
      if (random.percent(kept_percent)) {
        apply(one, synced);
      } else if (one.written && random.percent(50)) {
        tear_into(synced, one.offset, *one.written, random);
      }
    }
  }

  auto bad_sectors_in(u64 offset, std::size_t size) const {
    const auto first = bad_sectors.lower_bound(offset / sector_bytes);
    return std::pair(first, size == 0 ? first : bad_sectors.upper_bound((offset + size - 1) / sector_bytes));
  }

  Bytes current;
  Bytes synced;
  std::vector<Change> unsynced;
  std::set<u64> bad_sectors;
};

struct MemoryFiles::Fuse {
  Expected<> spend() {
    if (!changes_left) return {};
    if (*changes_left > 0) {
      --*changes_left;
      return {};
    }
    if (const auto notify = std::exchange(on_failure, nullptr)) notify();
    return failure("input/output error");
  }

  Expected<> look() const {
    if (fails_now && fails_now()) return unreadable(failure("input/output error"));
    return {};
  }

  std::optional<u64> changes_left;
  std::function<void()> on_failure;
  std::function<bool(ByteView)> read_fails;
  std::function<bool()> fails_now;
};

class MemoryFiles::OpenFile final : public File {
 public:
  OpenFile(std::shared_ptr<Inode> inode, std::shared_ptr<Fuse> fuse)
      : inode_(std::move(inode)), fuse_(std::move(fuse)) {}

  Expected<u64> size() override {
    KEELHOLD_TRY(fuse_->look());
    return inode_->current.size();
  }

  Expected<Bytes> read(u64 offset, std::size_t size) override {
    KEELHOLD_TRY(fuse_->look());
    const ByteView all = inode_->current;
    if (offset > all.size() || size > all.size() - offset) return failure("read beyond the end of a file");
    const ByteView wanted = all.subspan(offset, size);
    if (fuse_->read_fails && fuse_->read_fails(wanted)) return unreadable(failure("input/output error"));
    if (const auto [first, end] = inode_->bad_sectors_in(offset, size); first != end)
      return unreadable(failure("input/output error"));
    return Bytes(wanted.begin(), wanted.end());
  }

  Expected<> write(u64 offset, ByteView bytes) override {
    KEELHOLD_TRY(fuse_->spend());
    const auto [first, end] = inode_->bad_sectors_in(offset, bytes.size());
    inode_->bad_sectors.erase(first, end);
    if (!bytes.empty()) inode_->change({offset, Bytes(bytes.begin(), bytes.end())});
    return {};
  }

  Expected<> truncate(u64 size) override {
    KEELHOLD_TRY(fuse_->spend());
    inode_->change({size, std::nullopt});
    return {};
  }

  Expected<> sync() override {
    const Expected<> spent = fuse_->spend();
    spent ? inode_->sync() : inode_->abandon_writes();
    return spent;
  }

 private:
  std::shared_ptr<Inode> inode_;
  std::shared_ptr<Fuse> fuse_;
};

MemoryFiles::MemoryFiles() : fuse_(std::make_shared<Fuse>()) {}

Expected<std::shared_ptr<File>> MemoryFiles::create(const std::string& name) {
  KEELHOLD_TRY(fuse_->spend());
  if (const auto found = names_.find(name); found != names_.end()) {
    found->second->change({0, std::nullopt});
  } else {
    change_names({.added = name, .inode = std::make_shared<Inode>()});
  }
  return std::make_shared<OpenFile>(names_.at(name), fuse_);
}

Expected<std::shared_ptr<File>> MemoryFiles::open(const std::string& name) {
  KEELHOLD_TRY(fuse_->look());
  const auto found = names_.find(name);
  if (found == names_.end()) return failure("{}: no such file", name);
  return std::make_shared<OpenFile>(found->second, fuse_);
}

Expected<std::vector<std::string>> MemoryFiles::list() {
  KEELHOLD_TRY(fuse_->look());
  return names();
}

Expected<> MemoryFiles::rename(const std::string& from, const std::string& to) {
  KEELHOLD_TRY(fuse_->spend());
  const auto found = names_.find(from);
  if (found == names_.end()) return failure("{}: no such file", from);
  change_names({.removed = from, .added = to, .inode = found->second});
  return {};
}

Expected<> MemoryFiles::remove(const std::string& name) {
  KEELHOLD_TRY(fuse_->spend());
  if (!names_.contains(name)) return failure("{}: no such file", name);
  change_names({.removed = name});
  return {};
}

Expected<> MemoryFiles::sync_names() {
  KEELHOLD_TRY(fuse_->spend());
  for (const NameChange& change : std::exchange(unsynced_names_, {})) apply(change, synced_names_);
  return {};
}

void MemoryFiles::cut_power() {
  unsynced_names_.clear();
  names_ = synced_names_;
  for (auto& [name, inode] : names_) {
    inode->unsynced.clear();
    inode->current = inode->synced;
  }
}

void MemoryFiles::cut_power(Random& random) {
  unsynced_names_.resize(random.below(unsynced_names_.size() + 1));
  for (const NameChange& change : unsynced_names_) apply(change, synced_names_);
  for (auto& [name, inode] : synced_names_) inode->keep_some(random);
  cut_power();
}

void MemoryFiles::fail_after(u64 changes, std::function<void()> on_failure) {
  *fuse_ = {changes, std::move(on_failure), {}, fuse_->fails_now};
}

void MemoryFiles::fail_reads(std::function<bool(ByteView)> is_unlucky) {
  fuse_->read_fails = std::move(is_unlucky);
}

void MemoryFiles::repair() {
  *fuse_ = {.fails_now = fuse_->fails_now};
}

void MemoryFiles::set_unreadable(std::function<bool()> fails_now) {
  fuse_->fails_now = std::move(fails_now);
}

void MemoryFiles::wipe() {
  names_.clear();
  synced_names_.clear();
  unsynced_names_.clear();
}

void MemoryFiles::copy_from(const MemoryFiles& other) {
  wipe();
  for (const auto& [name, inode] : other.names_) put(name, inode->current);
}

void MemoryFiles::put(const std::string& name, Bytes bytes) {
  auto& inode = names_[name];
  if (!inode) inode = std::make_shared<Inode>();
  *inode = {bytes, std::move(bytes), {}, {}};
  synced_names_[name] = inode;
}

void MemoryFiles::flip_bit(const std::string& name, u64 bit) {
  Inode& inode = *names_.at(name);
  for (Bytes* contents : {&inode.current, &inode.synced}) {
    if (bit / 8 < contents->size()) (*contents)[bit / 8] ^= static_cast<u8>(1U << bit % 8);
  }
}

void MemoryFiles::spoil_sector(const std::string& name, u64 offset) {
  names_.at(name)->bad_sectors.insert(offset / sector_bytes);
}

bool MemoryFiles::mend_sector(const std::string& name, u64 offset) {
  const auto found = names_.find(name);
  return found != names_.end() && found->second->bad_sectors.erase(offset / sector_bytes) > 0;
}

const Bytes* MemoryFiles::peek(const std::string& name) const {
  const auto found = names_.find(name);
  return found == names_.end() ? nullptr : &found->second->current;
}

const Bytes* MemoryFiles::peek_synced(const std::string& name) const {
  const auto found = synced_names_.find(name);
  return found == synced_names_.end() ? nullptr : &found->second->synced;
}

std::vector<std::string> MemoryFiles::names() const {
  std::vector<std::string> all;
  for (const auto& [name, inode] : names_) all.push_back(name);
  return all;
}

void MemoryFiles::apply(const NameChange& change, Names& names) {
  names.erase(change.removed);
  if (change.inode) names[change.added] = change.inode;
}

void MemoryFiles::change_names(NameChange change) {
  apply(change, names_);
  unsynced_names_.push_back(std::move(change));
}

}  // namespace keelhold::fakes
