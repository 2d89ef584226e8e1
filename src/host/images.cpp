#include "host/images.hpp"

#include <future>

#include "base/files.hpp"
#include "io/cluster_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr const char* approval_name = "approved";
constexpr std::size_t max_approval_bytes = 64 * kib;
constexpr std::size_t max_program_bytes = 512 * mib;
constexpr std::size_t shelf_name_length = 16;

// A domain of its own, so that no signature on an ordinary list can found a cluster.
struct FoundingSubject {
  static constexpr std::string_view domain = "keelhold/founding";

  Digest settings{};
  ImageList images;
};

const char* program_name(Role role) {
  return role == Role::replica ? "keelhold-replica" : "keelhold-vault";
}

fs::path shelf_of(const fs::path& store, const Digest& digest) {
  return store / to_hex(digest).substr(0, shelf_name_length);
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

Expected<Image> load_image(const Variant& variant, Role role, const fs::path& store) {
  const Digest& digest = role == Role::replica ? variant.replica : variant.vault;
  const fs::path path = shelf_of(store, digest) / program_name(role);
  auto program = load_file(path, max_program_bytes);
  KEELHOLD_TRY(program);
  if (sha256({*program}) != digest) return failure("{} is not the image that was approved", path.string());
  return Image{path, digest, std::move(*program)};
}

Expected<Digest> file_program(const fs::path& variant, Role role, const fs::path& store) {
  const auto program = load_file(variant / program_name(role), max_program_bytes);
  KEELHOLD_TRY(program);
  const Digest digest = sha256({*program});
  KEELHOLD_TRY(store_file(shelf_of(store, digest) / program_name(role), *program, Readers::everyone));
  return digest;
}

Expected<std::vector<Variant>> file_variants(const fs::path& source, const fs::path& store) {
  std::set<fs::path> folders;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(source, error)) {
    if (entry.is_directory()) folders.insert(entry.path());
  }
  if (folders.empty()) return failure("there are no images in {}: run make first", source.string());
  std::vector<Variant> variants;
  for (const fs::path& folder : folders) {
    auto filing_vault = std::async(std::launch::async, file_program, folder, Role::vault, store);
    const auto replica = file_program(folder, Role::replica, store);
    const auto vault = filing_vault.get();
    KEELHOLD_TRY(replica);
    KEELHOLD_TRY(vault);
    variants.push_back({folder.filename(), *replica, *vault});
  }
  return variants;
}

void remove_unlisted(const ImageList& list, const fs::path& store) {
  std::set<fs::path> listed;
  for (const Variant& variant : list.variants) {
    listed.insert({shelf_of(store, variant.replica), shelf_of(store, variant.vault)});
  }
  for (const auto& entry : fs::directory_iterator(store)) {
    std::array<u8, shelf_name_length / 2> prefix{};
    const bool is_shelf = from_hex(entry.path().filename().string(), prefix);
    if (is_shelf && !listed.contains(entry.path())) fs::remove_all(entry.path());
  }
}

}  // namespace

Digest Approval::subject() const {
  return founding_settings ? digest_of(FoundingSubject{*founding_settings, list}) : digest_of(list);
}

Expected<ImageList> list_in_force(const Cluster& cluster, const fs::path& store) {
  if (!fs::exists(store / approval_name)) return ImageList{};
  return load_approval(cluster, store / approval_name).map([](const Approval& last) { return last.list; });
}

Expected<ImageList> file_images(const Cluster& cluster, const fs::path& source, const fs::path& store) {
  const auto variants = file_variants(source, store);
  KEELHOLD_TRY(variants);
  const auto last = list_in_force(cluster, store);
  KEELHOLD_TRY(last);
  return ImageList{last->version + 1, *variants};
}

Expected<> install_approval(const Cluster& cluster, const Approval& approval, const fs::path& store) {
  const ImageList& list = approval.list;
  if (!is_signed_by_operators(cluster, approval.subject(), approval.signatures)) {
    return failure("approving images takes the signatures of {} operators",
                   cluster.genesis().operator_threshold);
  }
  const auto last = list_in_force(cluster, store);
  KEELHOLD_TRY(last);
  if (list.version <= last->version && encode(list) != encode(*last)) {
    return failure("list {} has been approved since this was proposed: propose it again", last->version);
  }
  for (const Variant& variant : list.variants) {
    if (fs::exists(shelf_of(store, variant.replica)) && fs::exists(shelf_of(store, variant.vault))) continue;
    return failure("{} lacks the programs of {:?}: submit this where it was proposed", store.string(),
                   variant.name);
  }
  KEELHOLD_TRY(store_file(store / approval_name, encode(approval), Readers::everyone));
  remove_unlisted(list, store);
  return {};
}

Expected<> import_images(const Cluster& cluster, const Approval& first, const std::set<Role>& roles,
                         const fs::path& source, const fs::path& store) {
  const auto later = fs::exists(source / approval_name)
                         ? load_approval(cluster, source / approval_name, first.list.version)
                         : Approval{};
  KEELHOLD_TRY(later);
  const Approval& approval = later->list.version > first.list.version ? *later : first;
  for (const Variant& variant : approval.list.variants) {
    for (const Role role : roles) {
      const auto image = load_image(variant, role, source);
      KEELHOLD_TRY(image);
      KEELHOLD_TRY(
          store_file(shelf_of(store, image->digest) / program_name(role), image->program, Readers::everyone));
    }
  }
  return store_file(store / approval_name, encode(approval), Readers::everyone);
}

ApprovedImages::ApprovedImages(const Cluster& cluster, fs::path store, fs::path memory)
    : cluster_(cluster), store_(std::move(store)), memory_(std::move(memory)) {
  (void)recall();  // refresh() tries again, and says why it fails
}

// While the remembered list is unreadable nothing is approved, since the store's may be older. One that is
// damaged is replaced by the store's, which the operators have signed.
Expected<> ApprovedImages::recall() {
  const auto remembered = load_approval(cluster_, memory_);
  if (is_unreadable(remembered)) return tl::unexpected(remembered.error());
  if (remembered) list_ = remembered->list;
  return {};
}

Expected<> ApprovedImages::refresh() {
  if (list_.version == 0) KEELHOLD_TRY(recall());
  const auto approval = load_approval(cluster_, store_ / approval_name, list_.version);
  KEELHOLD_TRY(approval);
  if (approval->list.version <= list_.version) return {};
  KEELHOLD_TRY(store_file(memory_, encode(*approval), Readers::everyone));
  list_ = approval->list;
  return {};
}

Expected<Image> ApprovedImages::load(const std::string& variant, Role role) const {
  const auto listed = std::ranges::find(list_.variants, variant, &Variant::name);
  if (listed == list_.variants.end()) return failure("the operators do not approve the variant {}", variant);
  return load_image(*listed, role, store_);
}

}  // namespace keelhold
