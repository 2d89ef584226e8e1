#pragma once

// A store holds objects that are written once, and never changed or deleted. This is all that a back end has
// to provide. Calls block, perhaps for long, so logic makes them only inside Runtime jobs. Any number of
// threads may make them at once.

#include <functional>

#include "base/files.hpp"
#include "protocol/tree_shape.hpp"

namespace keelhold {

enum class ObjectKind : u8 {
  segment,     // entries, and rows that find them
  page,        // the roots of a page's children, stored as soon as the page closes
  index,       // the same with rows, stored only once all its children are
  checkpoint,  // see stored_checkpoint.hpp
  piece,       // of one of those, or of the journal's tail: see stored_tail.hpp
  owner,       // see store_marks.hpp
};
constexpr ObjectKind highest(ObjectKind /*kind*/) {
  return ObjectKind::owner;
}

std::string_view name_of(ObjectKind kind);

struct ObjectId {
  ObjectKind kind = ObjectKind::segment;
  NodeId node;
  Digest root{};

  auto operator<=>(const ObjectId&) const = default;
};

// A repair adds another copy of an object. They are numbered from 0.
struct ObjectName {
  ObjectId id;
  u32 copy = 0;

  auto operator<=>(const ObjectName&) const = default;
};

// "segment/0/1/17/69888-ROOT.0": kind, level, two folders that hold 65,536 and 256 numbers, number, root and
// copy. key_prefix() stops before the copy.
std::string key_of(const ObjectName& name);
std::string key_prefix(const ObjectId& id);
// "segment/0/1/17/".
std::string folder_key(ObjectKind kind, u8 level, u64 folder);
// Nothing unless key_of() gives exactly this.
std::optional<ObjectName> name_with_key(std::string_view key);

// The objects of one kind and level lie in folders of so many numbers.
inline constexpr u64 numbers_per_folder = 256;

struct StoredCopy {
  ObjectName name;
  // For a back end in which a second write under one name hides the first. Empty means the one that shows.
  std::string version;

  auto operator<=>(const StoredCopy&) const = default;
};

// A failure is either proof that the bytes are not there, or is_unreadable(), which says nothing about them.
// A back end gives up by itself, within seconds, on a service that does not answer.
class StoreReader {
 public:
  virtual ~StoreReader() = default;

  // Fails unless all `size` bytes are there.
  virtual Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) = 0;
  // By copy, and then the oldest version first. Empty if there is none. It shows every finished write,
  // unless there are thousands: then it has at least the lowest copies' oldest and newest versions.
  virtual Expected<std::vector<StoredCopy>> copies(const ObjectId& id) = 0;
  // Calls `visit` with every object of that kind and level, in any order, until it returns false. For a
  // recovery.
  virtual Expected<> list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) = 0;
  // Those in one folder. A back end with many objects lists only that folder.
  virtual Expected<std::vector<ObjectId>> list_folder(ObjectKind kind, u8 level, u64 folder);

  // Calls `job` with each number below `count`. A back end whose reads take long overlaps those calls.
  virtual void overlap(std::size_t count, const std::function<void(std::size_t)>& job) {
    for (std::size_t index = 0; index < count; ++index) job(index);
  }
  // How many of those calls it makes at once.
  virtual std::size_t overlap_width() const { return 1; }
  // The pointers of a statement are followed one at a time. So many chunks take well under a second.
  virtual std::size_t chunks_per_look_up() const { return 32; }
};

struct WriteResult {
  enum class Status : u8 {
    done,
    exists,  // that name was taken, and nothing has changed
    full,
    failed,  // the object may or may not appear, but never in part
  };

  Status status = Status::done;
  std::string cause;  // of the last two, for a log

  bool is_stored() const { return status == Status::done || status == Status::exists; }
};
constexpr WriteResult::Status highest(WriteResult::Status /*status*/) {
  return WriteResult::Status::failed;
}

// No sandboxed process has a real one. There is no call that replaces or deletes.
class StoreWriter {
 public:
  virtual ~StoreWriter() = default;

  // The object appears whole or not at all. Once this says `done`, it outlasts a power cut.
  virtual WriteResult create(const ObjectName& name, ByteView bytes) = 0;
  // Gives an object that can be read now the same guarantee, even if its writer died before it could.
  virtual WriteResult sync(const ObjectName& name) = 0;
};

}  // namespace keelhold
