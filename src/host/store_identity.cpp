#include "host/store_identity.hpp"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "history/store_marks.hpp"
#include "os/cluster_files.hpp"
#include "vault/shell/bucket_config.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_record_bytes = 16 * kib;
// A store gains one with each recovery that keeps it.
constexpr std::size_t max_owners = 1024;
// A store that lacks only so many of its newest segments has more likely lost a file than gone back in time.
constexpr SegmentNumber max_segments_lost = 1;
constexpr u64 max_folders_per_look = 64;
// The newest segments are stored out of order.
constexpr SegmentNumber end_of_a_folder = 16;

Expected<fs::path> resolved(const fs::path& path) {
  std::error_code error;
  fs::path found = fs::weakly_canonical(path, error);
  if (error) return unreadable(failure("cannot follow {}: {}", path.string(), error.message()));
  return found;
}

// Before the call, so that nothing lands in a mount point, and after it, since a claim rests on the result.
WriteResult write_at(const fs::path& store, const StorePlace& place,
                     const std::function<WriteResult()>& call) {
  if (place_of_store(store) == place) {
    WriteResult result = call();
    if (place_of_store(store) == place) return result;
  }
  return {WriteResult::Status::failed, store.string() + " no longer leads to the store that was opened"};
}

class PinnedWriter final : public StoreWriter {
 public:
  PinnedWriter(std::shared_ptr<StoreWriter> writer, fs::path store, StorePlace place)
      : writer_(std::move(writer)), store_(std::move(store)), place_(std::move(place)) {}

  WriteResult create(const ObjectName& name, ByteView bytes) override {
    if (name.id.kind == ObjectKind::owner)
      return {WriteResult::Status::failed, "only an agent marks a store"};
    return write_at(store_, place_, [&] { return writer_->create(name, bytes); });
  }

  WriteResult sync(const ObjectName& name) override {
    return write_at(store_, place_, [&] { return writer_->sync(name); });
  }

 private:
  std::shared_ptr<StoreWriter> writer_;
  fs::path store_;
  StorePlace place_;
};

Expected<bool> has_a_segment(StoreReader& reader) {
  bool found = false;
  KEELHOLD_TRY(reader.list(ObjectKind::segment, 0, [&](const ObjectId& /*id*/) {
    found = true;
    return false;
  }));
  return found;
}

// One more than the highest number, or 0 if there is no such object.
Expected<u64> end_of_all(StoreReader& reader, ObjectKind kind, u8 level,
                         const std::optional<Digest>& root = {}) {
  u64 end = 0;
  KEELHOLD_TRY(reader.list(kind, level, [&](const ObjectId& id) {
    if (id.root == root.value_or(id.root)) end = std::max(end, id.node.number + 1);
    return true;
  }));
  return end;
}

// Looks only in the folders from that of `first` on, and gives 0 if it finds none.
Expected<SegmentNumber> end_of_segments(StoreReader& reader, SegmentNumber first) {
  SegmentNumber end = 0;
  const u64 first_folder = first / numbers_per_folder;
  for (u64 folder = first_folder; folder < first_folder + max_folders_per_look; ++folder) {
    const auto listed = reader.list_folder(ObjectKind::segment, 0, folder);
    KEELHOLD_TRY(listed);
    for (const ObjectId& id : *listed) end = std::max(end, id.node.number + 1);
    if (std::max(first, end) + end_of_a_folder < (folder + 1) * numbers_per_folder) break;
  }
  return end;
}

}  // namespace

Expected<StorePlace> place_of_store(const fs::path& store) {
  if (!is_bucket_file(store)) return storage_at(store);
  const auto config = load_bucket_config(store);
  // Somebody may be editing it.
  if (!config) return unreadable(tl::unexpected(config.error()));
  return fmt::format("{}/{}", config->endpoint, config->bucket);
}

StoreIdentity::StoreIdentity(const Cluster& cluster, const AgentConfig& config, fs::path home)
    : store_(config.store), home_(std::move(home)), seat_(config.seat), cluster_(cluster.id()) {
  if (const auto& descent = cluster.genesis().descent) parent_ = descent->parent;
}

Expected<std::optional<StoreIdentity::Record>> StoreIdentity::load_record() const {
  const auto bytes = load_file(record_file(), max_record_bytes);
  if (is_unreadable(bytes)) return tl::unexpected(bytes.error());
  if (!bytes) {
    // Only the home itself can say that it has none. Writing one would make a missing home anew.
    const auto key = storage_at(home_ / "key");
    if (!key) return unreadable(tl::unexpected(key.error()));
    return std::nullopt;
  }
  std::istringstream lines(std::string(bytes->begin(), bytes->end()));
  Record record;
  lines >> record.store >> record.volume >> record.end;
  return record;
}

Expected<> StoreIdentity::update_record(const std::optional<Record>& known, SegmentNumber end) const {
  const auto volume = mount_point_of(store_);
  KEELHOLD_TRY(volume);
  const bool has_volume = !is_bucket_file(store_) && mount_point_of(home_) != *volume;
  const auto store = resolved(store_);
  KEELHOLD_TRY(store);
  const Record record{*store, has_volume ? *volume : fs::path(), end};
  if (known == record) return {};
  std::ostringstream lines;
  lines << record.store << '\n' << record.volume << '\n' << record.end << '\n';
  return store_file(record_file(), bytes_of(lines.str()), Readers::everyone);
}

Expected<> StoreIdentity::check_present(const std::optional<Record>& known) const {
  if (is_bucket_file(store_)) return {};
  const auto store = resolved(store_);
  KEELHOLD_TRY(store);
  if (!known || known->store != *store)
    return check_no_volume_is_due(store_).and_then([&] { return prepare_store(store_); });
  if (!known->volume.empty()) KEELHOLD_TRY(check_still_mounted(known->volume, record_file()));
  if (const auto found = storage_at(store_); found || is_unreadable(found)) return {};
  return failure("{} is missing: bring it back. If it is lost, put an empty directory in its place",
                 store_.string());
}

bool StoreIdentity::open_if_own() {
  const auto place = place_of_store(store_);
  if (!place) return false;
  auto opened = open_store(store_);
  if (!opened) return false;
  const auto marks = opened->reader->copies(owner_mark(cluster_, seat_).id);
  if (!marks || marks->empty()) return false;
  open_ = std::move(*opened);
  place_ = *place;
  return true;
}

Expected<AdoptedStore> StoreIdentity::adopt() {
  const auto known = load_record();
  KEELHOLD_TRY(known);
  KEELHOLD_TRY(check_present(*known));
  const auto place = place_of_store(store_);
  KEELHOLD_TRY(place);
  // A volume may have gone in between.
  KEELHOLD_TRY(check_present(*known));
  if (!open_ || place_ != *place) {
    auto opened = open_store(store_);
    if (!opened) return unreadable(tl::unexpected(opened.error()));
    open_ = std::move(*opened);
    place_ = *place;
  }
  auto adopted = examine(*known);
  // A bucket's process may have ended, or have an old key.
  if (!adopted) open_.reset();
  std::error_code error;
  if (const fs::space_info room = fs::space(store_, error); adopted && !error && !is_bucket_file(store_))
    adopted->room = room;
  return adopted;
}

Expected<AdoptedStore> StoreIdentity::examine(const std::optional<Record>& known) {
  StoreReader& reader = *open_->reader;
  const auto marks = reader.copies(owner_mark(cluster_, seat_).id);
  KEELHOLD_TRY(marks);
  const auto accepted = end_of_all(reader, ObjectKind::owner, 1, cluster_);
  KEELHOLD_TRY(accepted);
  const auto accepted_below = *accepted > 0 ? std::optional(*accepted - 1) : std::nullopt;
  const SegmentNumber seen_end = known ? known->end : 0;
  const SegmentNumber known_end = std::max(seen_end, accepted_below.value_or(0));
  const SegmentNumber min_end = known_end - std::min(known_end, max_segments_lost);
  const auto end = end_of_segments(reader, min_end - std::min<SegmentNumber>(min_end, 1));
  KEELHOLD_TRY(end);
  const bool was_filled = !marks->empty() && says_filled(marks->back().name);
  const ObjectName doubt{owner_mark(cluster_, seat_).id, copy_that_doubts(seen_end)};
  const bool was_doubted = !marks->empty() && marks->back().name.copy >= doubt.copy;
  // The store that it stands in for may come back, and hide whatever is put here meanwhile.
  const bool is_old_copy =
      was_filled && !was_doubted && seen_end > std::max(*end, accepted_below.value_or(0)) + max_segments_lost;
  bool is_filled = was_filled && !is_old_copy;
  const Expected<bool> has_segments = is_filled ? true : has_a_segment(reader);
  KEELHOLD_TRY(has_segments);

  std::set<ObjectId> owners;
  KEELHOLD_TRY(reader.list(ObjectKind::owner, 0, [&](const ObjectId& id) {
    owners.insert(id);
    return owners.size() < max_owners;
  }));
  if (marks->empty()) {
    // A host that shares the store may have marked it just now, and begun to fill it.
    const bool is_own = owners.contains(owner_mark(cluster_, seat_).id);
    if (!owners.empty() && !is_own && !(parent_ && owners.contains(owner_mark(*parent_, seat_).id))) {
      return failure(
          "{} is another seat's or cluster's store: put this seat's there. If it is a copy for this seat, "
          "delete its folder `owner`",
          store_.string());
    }
    // It was filled before this host first ran, or by a release that made no marks.
    is_filled = *has_segments && !known && !is_own;
  }
  Expected<> written;
  if (is_filled && !was_filled) written = write(filled_mark(cluster_, seat_));
  if (!is_filled && !was_doubted) written = write(doubt);
  if (written && place_of_store(store_) == place_)
    written = update_record(known, is_filled ? *end : seen_end);
  if (written && !is_bucket_file(store_) && ::access(store_.c_str(), W_OK) != 0)
    written = system_failure("cannot write to", store_.native());
  // Two seats that start together can both mark it. No mark can be removed, so the lower seat keeps the
  // store. The other does not refuse it, or a thief of a bucket's key could hide the bucket with one mark.
  for (const ObjectId& owner : owners) {
    if (owner.root == cluster_ && owner.node.number < seat_)
      written = failure("seat {} uses {} too: give this seat a store of its own", owner.node.number,
                        store_.string());
  }
  const StoreContents unfilled = *has_segments ? StoreContents::partial : StoreContents::empty;
  return AdoptedStore{place_, is_filled ? StoreContents::filled : unfilled,
                      (marks->empty() && known) || is_old_copy, written ? "" : written.error().message,
                      accepted_below};
}

Expected<SegmentNumber> StoreIdentity::lost_below() const {
  const auto bytes = load_file(loss_file(), max_record_bytes);
  if (is_unreadable(bytes)) return tl::unexpected(bytes.error());
  SegmentNumber end = 0;
  if (bytes) std::istringstream(std::string(bytes->begin(), bytes->end())) >> end;
  return end;
}

// A new vault takes a while to find a loss again, but corrects a predecessor's lie at once.
Expected<> StoreIdentity::note_journal(SegmentNumber sealed, bool has_loss) const {
  const auto known = lost_below();
  KEELHOLD_TRY(known);
  if (sealed == *known || (sealed > *known && !has_loss)) return {};
  return store_file(loss_file(), bytes_of(fmt::format("{}\n", sealed)), Readers::everyone);
}

// A warden that sees the store filled must see the rest too, or it would replace the vault twice.
Expected<> StoreIdentity::accept() {
  const auto end = end_of_all(*open_->reader, ObjectKind::segment, 0);
  KEELHOLD_TRY(end);
  const auto lost_end = lost_below();
  KEELHOLD_TRY(lost_end);
  KEELHOLD_TRY(write(accepted_mark(cluster_, std::max(*end, *lost_end))));
  return mark_filled();
}

Expected<> StoreIdentity::mark_filled() {
  const auto marks = open_->reader->copies(owner_mark(cluster_, seat_).id);
  KEELHOLD_TRY(marks);
  ObjectName next = marks->empty() ? owner_mark(cluster_, seat_) : marks->back().name;
  if (!says_filled(next)) ++next.copy;
  return write(next);
}

Expected<> StoreIdentity::write(const ObjectName& mark) {
  const std::string text = fmt::format("The store of seat {} of the cluster {}.\n", seat_, to_hex(cluster_));
  const WriteResult result =
      write_at(store_, place_, [&] { return open_->writer->create(mark, bytes_of(text)); });
  if (!result.is_stored()) return failure("{}", result.cause);
  return {};
}

std::shared_ptr<StoreWriter> pinned_writer(std::shared_ptr<StoreWriter> writer, fs::path store,
                                           StorePlace place) {
  return std::make_shared<PinnedWriter>(std::move(writer), std::move(store), std::move(place));
}

}  // namespace keelhold
