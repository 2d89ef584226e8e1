#include "host/history_room.hpp"

#include <sys/stat.h>

#include "history/entries.hpp"
#include "history/file_store.hpp"
#include "host/meter.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Some are unsafe even while all stores work, and a disk that is nearly full now may get room later.
constexpr u64 fewest_segments = 16;
constexpr u64 smallest_file_bytes = 4 * kib;

// What history takes now, and what it could take besides.
u64 bytes_for_history(const fs::path& disk, const ResourceLimits& limits) {
  u64 history = 0;
  u64 other = 0;
  u64 files = 0;
  std::error_code error;
  for (fs::directory_iterator file(disk, error); file != fs::directory_iterator() && ++files <= limits.files;
       file.increment(error)) {
    struct stat about{};
    if (::lstat(file->path().c_str(), &about) != 0) continue;
    (object_in_file(file->path().filename()) ? history : other) += about.st_blocks * S_BLKSIZE;
  }
  const u64 limit = disk_limit(disk, limits);
  const u64 allowed = limit - std::min(limit, other);
  const u64 available = fs::space(disk, error).available;
  return error ? allowed : std::min(allowed, history + available);
}

}  // namespace

// The other half of each is for pages, for the log and the checkpoints to grow, and for what is under way.
u64 unsafe_history_that_fits(u64 wanted, TreeShape shape, const fs::path& disk,
                             const ResourceLimits& limits) {
  const u64 segment_bytes = nominal_segment_bytes(shape);
  const u64 segments = bytes_for_history(disk, limits) / std::max(segment_bytes, smallest_file_bytes);
  const u64 fitting = std::max(std::min<u64>(segments, limits.files) / 2, fewest_segments) * segment_bytes;
  return wanted == 0 ? fitting : std::min(wanted, fitting);
}

bool is_nearly_full(const fs::path& disk) {
  std::error_code error;
  return fs::space(disk, error).available < 1 * mib;
}

}  // namespace keelhold
