#include "recovery/first_disk.hpp"

#include "recovery/checkpoint_file.hpp"
#include "recovery/log_format.hpp"
#include "recovery/numbered_files.hpp"
#include "recovery/state_machine.hpp"

namespace keelhold {
namespace {

constexpr std::string_view set_aside_prefix = "rejected-";

std::optional<std::vector<PublicKey>> opening_keys_in(const Cluster& cluster, const Ledger& ledger) {
  const Opening& opening = cluster.genesis().opening;
  std::vector<PublicKey> keys;
  for (GatewayId number = 0; number < ledger.gateway_count(); ++number) {
    const auto gateway = ledger.gateway(number);
    if (!gateway || gateway->institution != number % opening.institutions) return std::nullopt;
    keys.push_back(gateway->key);
  }
  if (keys.size() != opening.gateways || sha256({encode(keys)}) != cluster.genesis().gateway_keys)
    return std::nullopt;
  return keys;
}

bool have_same_pages(const Snapshot& one, const Snapshot& other) {
  return std::ranges::equal(one, other, [](const auto& left, const auto& right) { return *left == *right; });
}

bool is_first_ledger(const Cluster& cluster, Ledger& ledger) {
  const Genesis& genesis = cluster.genesis();
  if (ledger.journal().size() != cluster.first_entries()) return false;
  if (genesis.descent) {
    return ledger.journal().root() == genesis.descent->journal_root &&
           digest_of(manifest_of(Height{}, ledger.snapshot())) == genesis.descent->ledger;
  }
  const auto keys = opening_keys_in(cluster, ledger);
  if (!keys) return false;
  // Inventing a trial's history again would take minutes, so that is left to `audit`.
  if (cluster.invented_entries() > 0) {
    return ledger.accounts().size() == genesis.opening.accounts &&
           ledger.accounts().money() == genesis.opening.accounts * genesis.opening.balance;
  }
  return have_same_pages(ledger.snapshot(), Ledger::open(cluster, *keys).snapshot());
}

// What is damaged or unreadable passes these two checks, because the replica believes none of it.

bool holds_other_state(const Cluster& cluster, Files& files) {
  const auto pages = CheckpointFile::open(files, Height{}).and_then(&CheckpointFile::read_pages);
  if (!pages) return false;
  auto state = StateMachine::restore(cluster, *pages);
  return state && !(is_first_ledger(cluster, state->ledger()) &&
                    have_same_pages(*pages, StateMachine::first_snapshot(cluster, state->ledger())));
}

// Copies that are damaged in different places could be pieced together later, into a state that nobody
// checked.
bool has_damaged_pieces(Files& files) {
  const auto file = CheckpointFile::open(files, Height{});
  if (!file) return false;
  const auto pages = file->read_pages();
  return !pages && !is_unreadable(pages);
}

// The new name may have been blocked on purpose.
Expected<> set_aside(Files& files, const std::string& name) {
  return files.rename(name, std::string(set_aside_prefix) + name) ? Expected<>{} : files.remove(name);
}

bool holds_records(Files& files, const std::string& log_name) {
  bool found = false;
  if (const auto file = files.open(log_name)) {
    read_frames(**file, [&](ByteView bytes) {
      const auto record = decode<LogRecord>(bytes);
      found = record && !std::holds_alternative<LogStart>(*record);
      return !found;
    });
  }
  return found;
}

}  // namespace

Expected<> format_first_disk(const Cluster& cluster, Seat seat, Ledger& ledger, Files& files) {
  KEELHOLD_TRY(CheckpointFile::write(files, Height{}, StateMachine::first_snapshot(cluster, ledger)));
  // A replica begins a file of its own at every start, so nothing is ever appended under this salt.
  FrameBuilder frame(1, 0);
  frame.add(LogStart{cluster.id(), seat, first_incarnation});
  return write_atomically(files, numbered_name(log_prefix, 1), frame.finish());
}

Expected<> screen_unused_disk(const Cluster& cluster, Files& files) {
  const std::vector<std::string> names = files.list().value_or(std::vector<std::string>{});
  const auto is_planted = [&](const std::string& name) {
    if (const auto height = number_in(name, checkpoint_prefix))
      return *height > 0 || holds_other_state(cluster, files);
    return number_in(name, log_prefix) && holds_records(files, name);
  };
  const auto planted = std::ranges::find_if(names, is_planted);
  if (planted == names.end()) {
    if (!has_damaged_pieces(files)) return {};
    KEELHOLD_TRY(set_aside(files, numbered_name(checkpoint_prefix, 0)));
    return files.sync_names();
  }
  for (const std::string& name : names) {
    if (number_in(name, checkpoint_prefix) || number_in(name, log_prefix))
      KEELHOLD_TRY(set_aside(files, name));
  }
  KEELHOLD_TRY(files.sync_names());
  return failure("{} is not what the genesis file gives a new disk, and is set aside", *planted);
}

}  // namespace keelhold
