// What StoredHistory can still give of an object that has no intact copy.

#include <map>
#include <set>

#include "history/entries.hpp"
#include "history/stored_history.hpp"

namespace keelhold {
namespace {

// Each is read whole.
constexpr std::size_t max_copies_salvaged = 3;
// A store may also have the names of a journal that was given up, or junk.
constexpr std::size_t max_names_of_a_child = 2;

}  // namespace

std::vector<ObjectRemains> StoredHistory::remains_of(const ObjectId& id) {
  std::vector<StoredCopy> copies = store_.copies(id).value_or(std::vector<StoredCopy>());
  if (copies.size() > max_copies_salvaged)
    copies.erase(copies.begin() + 1, copies.end() - (max_copies_salvaged - 1));
  std::vector<ObjectRemains> all;
  all.reserve(copies.size());
  for (const StoredCopy& copy : copies) all.push_back(ObjectReader::salvage(store_, shape_, copy));
  return all;
}

std::vector<std::vector<Digest>> StoredHistory::named_children(NodeId page) {
  const NodeId first = shape_.child(page, 0);
  std::map<u64, std::set<Digest>> names;
  for (const ObjectKind kind : {ObjectKind::segment, ObjectKind::page, ObjectKind::index}) {
    if ((kind == ObjectKind::segment) != (first.level == 0)) continue;
    const auto listed = store_.list_folder(kind, first.level, first.number / numbers_per_folder);
    if (!listed) return {};
    for (const ObjectId& id : *listed) names[id.node.number].insert(id.root);
  }
  std::vector<std::vector<Digest>> lists;
  // Going further down ends at the first gap, so that an empty store costs one listing a level.
  bool goes_down = first.level > 0;
  for (u64 index = 0; index < shape_.fan_out(); ++index) {
    std::set<Digest>& roots = names[first.number + index];
    if (roots.empty() && goes_down) {
      const auto below = named_children(shape_.child(page, index));
      goes_down = !below.empty() && std::ranges::count(below.front(), Digest{}) == 0;
      if (goes_down) roots.insert(root_over(below.front()));
    }
    for (std::size_t list = 0; list < max_names_of_a_child && !roots.empty(); ++list) {
      if (list == lists.size()) lists.emplace_back(shape_.fan_out());
      lists[list][index] = roots.extract(roots.begin()).value();
    }
  }
  return lists;
}

std::vector<Bytes> StoredHistory::remnants_of_roots(const TreeNode& node) {
  std::vector<Bytes> remnants;
  const auto add = [&](const std::vector<Digest>& roots) {
    Bytes& bytes = remnants.emplace_back();
    for (const Digest& root : roots) append_encoded(bytes, root);
  };
  for (const ObjectRemains& copy : remains_of(object_with_rows(node))) {
    add(copy.roots);
    std::vector<Digest> derived;
    derived.reserve(copy.packed_chunks.size());
    for (const Bytes& packed : copy.packed_chunks)
      derived.push_back(
          root_of_chunk(shape_, unpack_chunk(shape_, packed).value_or(Bytes())).value_or(Digest{}));
    if (!derived.empty()) add(derived);
  }
  if (node.id.level == 0) return remnants;
  for (const ObjectRemains& copy : remains_of({ObjectKind::page, node.id, node.root})) add(copy.roots);
  for (const std::vector<Digest>& named : named_children(node.id)) add(named);
  return remnants;
}

void StoredHistory::salvage_chunks(const TreeNode& segment, u64 first, ChunkRun& run) {
  for (ObjectRemains& copy : remains_of(object_with_rows(segment))) {
    const bool has_right_roots = root_over(copy.roots) == segment.root;
    for (u64 chunk = first; chunk < first + run.chunks.size(); ++chunk) {
      Bytes& packed = copy.packed_chunks[chunk];
      if (!run.chunks[chunk - first].empty() || packed.empty()) continue;
      auto entries = unpack_chunk(shape_, packed);
      if (!entries) {
        run.remnants.push_back({static_cast<u32>(chunk), std::move(packed)});
      } else if (const auto root = root_of_chunk(shape_, *entries);
                 root && (!has_right_roots || std::ranges::count(copy.roots, *root) > 0)) {
        run.chunks[chunk - first] = std::move(*entries);
      }
    }
  }
}

Subtree StoredHistory::intact_part_of(const TreeNode& segment) {
  Subtree part{.node = segment, .rows_name_chunks = true};
  const std::vector<Bytes> intact = chunks(segment, 0, shape_.chunks()).chunks;
  for (std::size_t chunk = 0; chunk < intact.size(); ++chunk) {
    for (const ByteView entry :
         split_entries(intact[chunk], shape_.fan_out()).value_or(std::vector<ByteView>()))
      append_rows(entry, static_cast<u16>(chunk), part.summary.rows);
  }
  join_rows(part.summary.rows);
  part.summary.rows.shrink_to_fit();
  return part;
}

}  // namespace keelhold
