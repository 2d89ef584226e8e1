#include "storage/disk_claim.hpp"

#include "base/record.hpp"
#include "storage/first_disk.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = disk_claim_name;
constexpr std::size_t file_bytes_max = 1 * mib;

// What a replica signs, to say that a disk is its own. It is never sent to anybody.
struct DiskClaim {
  static constexpr std::string_view domain = "keelhold/disk-claim";

  Incarnation incarnation;
};

std::optional<Incarnation> claimant_in(Verifier& verifier, Seat seat,
                                       const std::optional<Endorsement>& claim) {
  if (!claim || claim->seat() != seat) return std::nullopt;
  const Incarnation incarnation = claim->lease.terms.incarnation;
  if (!verifier.is_genuine(*claim, digest_of(DiskClaim{incarnation}))) return std::nullopt;
  return incarnation;
}

Expected<bool> is_claimed(Verifier& verifier, const Identity& own, Files& files) {
  const auto claim = load_record<Endorsement>(files, file_name, file_bytes_max);
  KEELHOLD_TRY(claim);
  if (claimant_in(verifier, own.seat(), claim->value) != own.incarnation()) return false;
  if (claim->state == RecordState::needs_repair)
    KEELHOLD_TRY(write_mirrored(files, file_name, encode(*claim->value)));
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
  const auto claim = load_record<Endorsement>(files, file_name, file_bytes_max);
  KEELHOLD_TRY(claim);
  return claimant_in(verifier, seat, claim->value);
}

Expected<> claim_disk(Verifier& verifier, const Identity& own, bool first_start, Runtime& runtime,
                      Files& files) {
  if (!first_start) {
    const auto claimed = is_claimed(verifier, own, files);
    KEELHOLD_TRY(claimed);
    if (*claimed) return {};
    // The first process may have ended before its claim was on disk.
    std::ignore = files.remove(file_name + std::string(partial_suffix));
    const Expected<> unused = screen_unused_disk(verifier.cluster(), files);
    if (is_unreadable(unused)) return unused;
    if (!unused) runtime.warn("the disk holds no lease of this incarnation, so its files are set aside");
    const auto owner = first_owner_of(verifier.cluster(), own.seat(), files);
    if (is_unreadable(owner)) return tl::unexpected(owner.error());
    // Only the first incarnation starts on a disk with a state, and screening cannot check all of a trial's.
    if (!unused || owner != own.incarnation()) KEELHOLD_TRY(set_all_aside(files));
  }
  const Endorsement claim = own.endorse(verifier.cluster(), digest_of(DiskClaim{own.incarnation()}));
  return write_mirrored(files, file_name, encode(claim));
}

}  // namespace keelhold
