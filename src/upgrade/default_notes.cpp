#include "upgrade/default_notes.hpp"

#include "base/hash.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

struct DefaultNote {
  u64 gateway = 0;
  Digest checksum{};
};

}  // namespace

Expected<DefaultBooks> read_default_notes(const Cluster& cluster, const ClusterDirectory& directory) {
  DefaultBooks books;
  for (MemberId member = 0; member < cluster.genesis().opening.institutions; ++member) {
    const std::filesystem::path file = directory.root() / fmt::format("default-gateway-{}", member);
    if (!std::filesystem::exists(file)) continue;
    const auto bytes = load_file(file, kib);
    KEELHOLD_TRY(bytes);
    const auto note = decode<DefaultNote>(*bytes);
    if (!note || note->checksum != sha256({encode(note->gateway)}))
      return failure("{} is damaged: put a good copy back", file.string());
    books.emplace(member, static_cast<BookId>(note->gateway));
  }
  return books;
}

}  // namespace keelhold
