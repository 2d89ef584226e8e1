#include "recovery/disk_claim.hpp"

#include "base/mirrored_file.hpp"
#include "recovery/first_disk.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "lease";
constexpr std::size_t file_bytes_max = 1 * mib;

Expected<bool> is_claimed(Verifier& verifier, const LeaseTerms& own, Files& files) {
  const auto file = read_mirrored(files, file_name, file_bytes_max);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  const auto lease = file.and_then([](const Mirrored& read) { return decode<Lease>(read.contents); });
  if (!lease) return false;
  const LeaseTerms& terms = lease->terms;
  if (terms.seat != own.seat || terms.role != own.role || terms.incarnation != own.incarnation) return false;
  if (!verifier.is_genuine(*lease)) return false;
  if (file->needs_repair) KEELHOLD_TRY(write_mirrored(files, file_name, file->contents));
  return true;
}

Expected<> set_all_aside(Files& files) {
  const auto names = files.list();
  KEELHOLD_TRY(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(set_aside_prefix))
      KEELHOLD_TRY(files.rename(name, std::string(set_aside_prefix) + name));
  }
  return files.sync_names();
}

}  // namespace

Expected<std::optional<Incarnation>> claimant_of(Verifier& verifier, Seat seat, Files& files) {
  const auto file = read_mirrored(files, file_name, file_bytes_max);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  const auto lease = file.and_then([](const Mirrored& read) { return decode<Lease>(read.contents); });
  if (!lease || lease->terms.seat != seat || lease->terms.role != Role::replica ||
      !verifier.is_genuine(*lease))
    return std::nullopt;
  return lease->terms.incarnation;
}

Expected<> claim_disk(Verifier& verifier, const Lease& lease, bool first_start, Runtime& runtime,
                      Files& files) {
  if (!first_start) {
    const auto claimed = is_claimed(verifier, lease.terms, files);
    KEELHOLD_TRY(claimed);
    if (*claimed) return {};
    // The first process may have ended before its claim was on disk.
    std::ignore = files.remove(file_name + std::string(partial_suffix));
    const Expected<> unused = screen_unused_disk(verifier.cluster(), files);
    if (is_unreadable(unused)) return unused;
    if (!unused) {
      runtime.warn("the disk holds no lease of this incarnation, so its files are set aside");
      KEELHOLD_TRY(set_all_aside(files));
    }
  }
  return write_mirrored(files, file_name, encode(lease));
}

}  // namespace keelhold
