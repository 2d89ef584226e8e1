#include "host/images.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>
#include <cstring>
#include <future>
#include <mutex>
#include <set>

#include "base/files.hpp"
#include "base/record.hpp"
#include "host/linker.hpp"
#include "os/cluster_files.hpp"
#include "os/config_file.hpp"
#include "os/disk_files.hpp"
#include "protocol/upgrade.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr const char* approval_name = "approved";
constexpr std::size_t max_approval_bytes = 64 * kib;
constexpr std::size_t max_program_bytes = 512 * mib;
constexpr std::size_t shelf_name_length = 16;
// attack::BackDoor, as symbols spell it. An object keeps its symbols, since it has yet to be linked.
constexpr std::string_view back_door_symbol = "6attack8BackDoor";

std::string object_name(Role role) {
  return fmt::format("keelhold-{}.o", name_of(role));
}

fs::path shelf_of(const fs::path& store, const Digest& digest) {
  return store / to_hex(digest).substr(0, shelf_name_length);
}

fs::path path_of(const fs::path& store, const ImageFile& file) {
  return shelf_of(store, file.digest) / fs::path(file.name).filename();
}

Expected<Bytes> load_approved(const fs::path& store, const ImageFile& file) {
  const fs::path path = path_of(store, file);
  auto bytes = load_file(path, max_program_bytes);
  KEELHOLD_TRY(bytes);
  if (sha256({*bytes}) != file.digest) return failure("{} is not the image that was approved", path.string());
  return bytes;
}

Expected<Approval> load_approval(const Cluster& cluster, const fs::path& file, u64 above_version = 0) {
  const auto bytes = load_file(file, max_approval_bytes);
  KEELHOLD_TRY(bytes);
  auto approval = decode<Approval>(*bytes);
  if (approval && approval->list.version <= above_version) return Approval{};
  if (!approval || !is_signed_by_operators(cluster, approval->subject(), approval->signatures)) {
    return failure("{} is not signed by this cluster's operators", file.string());
  }
  return approval;
}

std::set<fs::path> entries_of(const fs::path& folder) {
  std::error_code error;
  return {fs::directory_iterator(folder, error), {}};
}

// Its `programs` are empty unless the folder is a compilation's, for one of the first `groups`. Without a
// store, nothing is filed.
Expected<Compilation> file_compilation(const fs::path& folder, const fs::path& store, u8 groups) {
  Compilation compilation{folder.filename()};
  for (const fs::path& file : entries_of(folder)) {
    const bool is_program = file.extension() == ".o";
    if (!is_program && file.extension() != ".a") continue;
    const auto bytes = load_file(file, max_program_bytes);
    KEELHOLD_TRY(bytes);
    if (is_program) {
      const auto group = built_for_group(*bytes);
      if (!group || (!compilation.programs.empty() && group != compilation.seat_group))
        return failure("{} was not built as part of that compilation", file.string());
      if (*group >= groups) return Compilation{};
      compilation.seat_group = *group;
    }
    const ImageFile filed{file.filename(), sha256({*bytes})};
    (is_program ? compilation.programs : compilation.allocators).push_back(filed);
    if (store.empty()) continue;
    // Compilations share their allocators, and are filed at the same time.
    static std::mutex sharing;
    const auto lock = is_program ? std::unique_lock<std::mutex>() : std::unique_lock(sharing);
    if (load_approved(store, filed)) continue;
    KEELHOLD_TRY(store_file(path_of(store, filed), *bytes, Readers::everyone));
  }
  return compilation;
}

std::vector<ImageFile> files_in(const ImageList& list) {
  std::vector<ImageFile> files;
  for (const Compilation& compilation : list.compilations) {
    files.insert(files.end(), compilation.programs.begin(), compilation.programs.end());
    files.insert(files.end(), compilation.allocators.begin(), compilation.allocators.end());
  }
  return files;
}

Expected<> copy_listed(const ImageList& list, const fs::path& source, const fs::path& store) {
  for (const ImageFile& file : files_in(list)) {
    const auto bytes = load_approved(source, file);
    KEELHOLD_TRY(bytes);
    if (!fs::exists(path_of(store, file)))
      KEELHOLD_TRY(store_file(path_of(store, file), *bytes, Readers::everyone));
  }
  return {};
}

// Fails unless `source` is itself a store. Whose it is does not matter, since a list that is made from it is
// signed anew.
Expected<Approval> approval_in(const fs::path& source) {
  return load_file(source / approval_name, max_approval_bytes).and_then(decode<Approval>);
}

ImageList first_groups_of(const ImageList& list, u8 groups) {
  ImageList first{1, list.compilations};
  std::erase_if(first.compilations, [&](const Compilation& one) { return one.seat_group >= groups; });
  return first;
}

Expected<std::vector<Compilation>> file_compilations(const fs::path& source, const fs::path& store, u8 groups) {
  if (const auto kept = approval_in(source)) {
    const ImageList list = first_groups_of(kept->list, groups);
    if (!store.empty()) KEELHOLD_TRY(copy_listed(list, source, store));
    return list.compilations;
  }
  std::vector<std::future<Expected<Compilation>>> filing;
  for (const fs::path& folder : entries_of(source))
    filing.push_back(std::async(std::launch::async, file_compilation, folder, store, groups));
  std::vector<Compilation> compilations;
  for (auto& one : filing) {
    const auto compilation = one.get();
    KEELHOLD_TRY(compilation);
    if (!compilation->programs.empty()) compilations.push_back(*compilation);
  }
  if (compilations.empty()) return failure("there are no images in {}: run make first", source.string());
  return compilations;
}

// Runs `check` for all of them at once.
Expected<> check_each(const std::vector<Compilation>& compilations,
                      const std::function<Expected<>(const Compilation&)>& check) {
  std::vector<std::future<Expected<>>> checks;
  checks.reserve(compilations.size());
  for (const Compilation& compilation : compilations)
    checks.push_back(std::async(std::launch::async, check, std::cref(compilation)));
  for (auto& one : checks) KEELHOLD_TRY(one.get());
  return {};
}

Expected<> check_links(const Compilation& compilation, bool is_drill,
                       const std::function<Expected<Bytes>(const ImageFile&)>& load) {
  const std::array roles{Role::replica, Role::vault, Role::door};
  const auto& allocators = compilation.allocators;
  for (std::size_t turn = 0; !allocators.empty() && turn < std::max(roles.size(), allocators.size());
       ++turn) {
    const std::string name = object_name(roles[turn % roles.size()]);
    const auto file = std::ranges::find(compilation.programs, name, &ImageFile::name);
    if (file == compilation.programs.end()) return failure("{:?} has no {}", compilation.name, name);
    const auto object = load(*file);
    KEELHOLD_TRY(object);
    const std::string mark = fmt::format("keelhold_stores_format_{}_", stored_format);
    if (std::ranges::search(*object, bytes_of(mark)).empty())
      return failure("{:?} is from a release that does not store format {}: name this release's images",
                     compilation.name, stored_format);
    if (!is_drill && !std::ranges::search(*object, bytes_of(back_door_symbol)).empty()) {
      return failure(
          "{} of {:?} has the drills' back door, and this cluster's plan is no drill: name the "
          "production images",
          name, compilation.name);
    }
    const auto allocator = load(allocators[turn % allocators.size()]);
    KEELHOLD_TRY(allocator);
    if (const auto program = link_program(*object, *allocator, {}); !program)
      return failure("{} of {:?} cannot run: {}", name, compilation.name, program.error().message);
  }
  return {};
}

// scripts/prelink marks each program. Those of 0.4.0 and earlier have no mark, but only one that runs
// version 3 knows the domain under which a delegation is signed.
LedgerVersion newest_version_of(ByteView object) {
  const auto after = [&](std::string_view text) -> std::optional<ByteView> {
    const auto* found = static_cast<const u8*>(::memmem(object.data(), object.size(), text.data(), text.size()));
    if (found == nullptr) return std::nullopt;
    return object.subspan(found - object.data() + text.size());
  };
  const auto digits = after("keelhold_runs_ledger_");
  if (!digits) return after(Delegation::domain) ? 3 : 2;
  const auto* first = reinterpret_cast<const char*>(digits->data());
  LedgerVersion version = 0;
  std::from_chars(first, first + digits->size(), version);
  return version;
}

// Whether the store's file, sound or not, is there and holds anything but `list`.
bool holds_other_list(const fs::path& store, const ImageList& list) {
  const auto bytes = load_file(store / approval_name, max_approval_bytes);
  if (!bytes) return false;
  const auto approval = decode<Approval>(*bytes);
  return !approval || digest_of(approval->list) != digest_of(list);
}

void remove_unlisted(const ImageList& list, const fs::path& store) {
  std::set<fs::path> listed;
  for (const ImageFile& file : files_in(list)) listed.insert(shelf_of(store, file.digest));
  for (const auto& entry : fs::directory_iterator(store)) {
    std::array<u8, shelf_name_length / 2> prefix{};
    const bool is_shelf = from_hex(entry.path().filename().string(), prefix);
    if (is_shelf && !listed.contains(entry.path())) fs::remove_all(entry.path());
  }
}

}  // namespace

Digest Approval::subject() const {
  return founding_settings ? founding_subject(*founding_settings, encode(list)) : digest_of(list);
}

u64 approved_by(const ImageList& list) {
  return list.withdraws ? list.replaces : list.version;
}

bool follows(const ImageList& list, const ImageList& last) {
  if (list.version <= last.version) return false;
  if (!list.withdraws) return list.replaces >= last.version;
  // A withdrawal skips numbers, which an upgrade may have taken since. It must not bring older images back.
  return list.replaces > last.version || encode(list.compilations) == encode(last.compilations);
}

Expected<ImageList> list_in_force(const Cluster& cluster, const fs::path& store) {
  if (!fs::exists(store / approval_name)) return ImageList{};
  return load_approval(cluster, store / approval_name).map([](const Approval& last) { return last.list; });
}

Expected<ImageList> file_images(const Cluster& cluster, const fs::path& source, const fs::path& store) {
  const auto compilations = file_compilations(source, store, seat_groups(cluster));
  KEELHOLD_TRY(compilations);
  const auto last = list_in_force(cluster, store);
  KEELHOLD_TRY(last);
  const ImageList list{last->version + 1, *compilations, last->version};
  KEELHOLD_TRY(check_diversity(cluster, list));
  return list;
}

Expected<ImageList> carry_images(const Cluster& lost, const Thresholds& thresholds, const fs::path& source, const fs::path& store) {
  const auto last = load_approval(lost, source / approval_name);
  KEELHOLD_TRY(last);
  const ImageList list = first_groups_of(last->list, seat_groups(thresholds));
  KEELHOLD_TRY(check_diversity(thresholds, list));
  KEELHOLD_TRY(copy_listed(list, source, store));
  return list;
}

Expected<std::vector<Compilation>> compilations_in(const Thresholds& thresholds, const fs::path& source) {
  return file_compilations(source, {}, seat_groups(thresholds));
}

Expected<> check_runnable(const ImageList& list, const fs::path& store, bool is_drill) {
  return check_each(list.compilations, [&](const Compilation& compilation) {
    return check_links(compilation, is_drill,
                       [&](const ImageFile& file) { return load_approved(store, file); });
  });
}

Expected<> check_runnable(const fs::path& source, bool is_drill) {
  if (const auto kept = approval_in(source)) return check_runnable(kept->list, source, is_drill);
  const auto compilations = file_compilations(source, {}, std::numeric_limits<u8>::max());
  KEELHOLD_TRY(compilations);
  return check_each(*compilations, [&](const Compilation& compilation) {
    return check_links(compilation, is_drill, [&](const ImageFile& file) {
      return load_file(source / compilation.name / file.name, max_program_bytes);
    });
  });
}

Expected<LedgerVersion> newest_version_run_by(const ImageList& list, const fs::path& store) {
  LedgerVersion newest = std::numeric_limits<LedgerVersion>::max();
  for (const Compilation& compilation : list.compilations) {
    for (const ImageFile& file : compilation.programs) {
      const auto object = load_approved(store, file);
      KEELHOLD_TRY(object);
      newest = std::min(newest, newest_version_of(*object));
    }
  }
  return newest;
}

Expected<> check_runs_version(const Cluster& cluster, const ImageList& list, const fs::path& store,
                              LedgerVersion version) {
  const auto newest = newest_version_run_by(list, store);
  KEELHOLD_TRY(newest);
  if (*newest >= version && *newest < 4 && cluster.opening_version() != first_ledger_version)
    return failure("these images cannot read a genesis file that states a version: name a later release's");
  if (*newest >= version) return {};
  return failure(
      "these images run the ledger only up to version {}, so at version {} they would stop every payment: "
      "name a later release's",
      *newest, version);
}

Expected<> install_approval(const Cluster& cluster, const Approval& approval, const fs::path& store) {
  const ImageList& list = approval.list;
  if (!is_signed_by_operators(cluster, approval.subject(), approval.signatures)) {
    return failure("approving images takes the signatures of {} operators",
                   cluster.genesis().operator_threshold);
  }
  // Of two at once, each would remove the programs that the other lists.
  const Descriptor lock(::open(store.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) return system_failure("cannot lock", store.string());
  const auto last = list_in_force(cluster, store);
  KEELHOLD_TRY(last);
  if (!follows(list, *last) && encode(list) != encode(*last)) {
    return failure("list {} has been approved since this was proposed: propose it again", last->version);
  }
  KEELHOLD_TRY(check_diversity(cluster, list));
  KEELHOLD_TRY(check_each(list.compilations, [&](const Compilation& compilation) -> Expected<> {
    for (const ImageFile& file : files_in({.compilations = {compilation}})) {
      if (const auto bytes = load_approved(store, file); !bytes)
        return failure("{}: submit this where it was proposed, or copy `images` from there",
                       bytes.error().message);
    }
    return {};
  }));
  KEELHOLD_TRY(store_file(store / approval_name, encode(approval), Readers::everyone));
  // Whatever has been filed since this list came into force belongs to a proposal that can still pass.
  if (list.version > last->version) remove_unlisted(list, store);
  return {};
}

Expected<> import_images(const Cluster& cluster, const Approval& first, const std::set<Role>& roles,
                         const fs::path& source, const fs::path& store) {
  const auto later = fs::exists(source / approval_name)
                         ? load_approval(cluster, source / approval_name, first.list.version)
                         : Approval{};
  KEELHOLD_TRY(later);
  const Approval& approval = later->list.version > first.list.version ? *later : first;
  KEELHOLD_TRY(check_diversity(cluster, approval.list));
  for (const ImageFile& file : files_in(approval.list)) {
    const auto is_program_of = [&](Role role) { return file.name == object_name(role); };
    if (file.name.ends_with(".o") && std::ranges::none_of(roles, is_program_of)) continue;
    const auto bytes = load_approved(source, file);
    KEELHOLD_TRY(bytes);
    KEELHOLD_TRY(store_file(path_of(store, file), *bytes, Readers::everyone));
  }
  return store_file(store / approval_name, encode(approval), Readers::everyone);
}

ApprovedImages::ApprovedImages(const Cluster& cluster, Seat seat, Role role, fs::path store, fs::path memory)
    : cluster_(cluster), seat_(seat), role_(role), store_(std::move(store)), memory_(std::move(memory)) {
  (void)recall();  // refresh() tries again, and says why it fails
}

Expected<> ApprovedImages::check_release(Files& home, const std::string& memory) {
  const auto file = load_record<Approval>(home, memory, max_approval_bytes);
  if (is_from_other_release(file)) return tl::unexpected(file.error());
  return {};
}

// While the remembered list is unreadable nothing is approved, since the store's may be older. Only if
// both its copies are damaged is it replaced by the store's, which the operators have signed.
Expected<> ApprovedImages::recall() {
  const auto files = open_disk_files(memory_.parent_path());
  KEELHOLD_TRY(files);
  const auto file = load_record<Approval>(**files, memory_.filename(), max_approval_bytes);
  KEELHOLD_TRY(file);
  // Files takes a link for a missing file, but the list may be behind it.
  std::error_code none;
  if (file->state == RecordState::missing && fs::is_symlink(memory_, none))
    return failure("{} is a link: put the file itself there", memory_.string());
  const std::optional<Approval>& remembered = file->value;
  if (!remembered || !is_signed_by_operators(cluster_, remembered->subject(), remembered->signatures))
    return {};
  list_ = remembered->list;
  if (file->state == RecordState::needs_repair) unsaved_ = encode(*remembered);
  return {};
}

Expected<> ApprovedImages::remember() {
  const auto files = open_disk_files(memory_.parent_path());
  KEELHOLD_TRY(files);
  return write_mirrored(**files, memory_.filename(), unsaved_);
}

Expected<> ApprovedImages::refresh() {
  Expected<> adopted = adopt();
  ignores_store_ = holds_other_list(store_, list_);
  return adopted;
}

Expected<> ApprovedImages::check_programs(const ImageList& list) const {
  std::set<const ImageFile*> checked;  // variants share their programs
  for (const Variant& variant : variants_for(cluster_, list, seat_)) {
    for (const ImageFile& file : variant.compilation->programs) {
      if (file.name == object_name(role_) && checked.insert(&file).second)
        KEELHOLD_TRY(load_approved(store_, file));
    }
    KEELHOLD_TRY(load_approved(store_, *variant.allocator));
  }
  return {};
}

Expected<> ApprovedImages::adopt() {
  if (list_.version == 0) KEELHOLD_TRY(recall());
  const auto approval = load_approval(cluster_, store_ / approval_name, list_.version);
  KEELHOLD_TRY(approval);
  const bool may_replace = follows(approval->list, list_) || approval->list.withdraws == digest_of(list_);
  if (approval->list.version > list_.version && may_replace) {
    KEELHOLD_TRY(check_diversity(cluster_, approval->list));
    // A list reaches all seats at once, so one that came without its programs would stop them all.
    if (!approval->list.withdraws) KEELHOLD_TRY(check_programs(approval->list));
    list_ = approval->list;
    unsaved_ = encode(*approval);
  }
  if (!unsaved_.empty()) KEELHOLD_TRY(remember());
  unsaved_.clear();
  return {};
}

Expected<Image> link_image(const Thresholds& thresholds, const ImageList& list, const fs::path& store, Seat seat,
                           const std::string& variant, Role role, const LayoutSeed& layout) {
  const std::vector<Variant> variants = variants_for(thresholds, list, seat);
  const auto listed = std::ranges::find(variants, variant, &Variant::name);
  if (listed == variants.end())
    return failure("the operators do not approve the variant {:?} for seat {}", variant, seat);
  const std::vector<ImageFile>& programs = listed->compilation->programs;
  const auto file = std::ranges::find(programs, object_name(role), &ImageFile::name);
  if (file == programs.end()) return failure("the variant {:?} has no {}", variant, object_name(role));
  const auto object = load_approved(store, *file);
  KEELHOLD_TRY(object);
  if (built_for_group(*object) != group_of(thresholds, seat))
    return failure("the variant {:?} was not built for seat {}", variant, seat);
  const auto allocator = load_approved(store, *listed->allocator);
  KEELHOLD_TRY(allocator);
  auto program = link_program(*object, *allocator, layout);
  KEELHOLD_TRY(program);
  const Digest digest = sha256({*program});
  return Image{path_of(store, *file).replace_extension(), digest, std::move(*program), layout};
}

}  // namespace keelhold
