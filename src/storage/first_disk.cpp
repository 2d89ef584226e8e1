#include "storage/first_disk.hpp"

#include "base/record.hpp"
#include "execution/state_machine.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

constexpr const char* proof_name = "upgrade";
constexpr std::size_t max_proof_bytes = 1 * mib;

Expected<> planted(const std::string& name) {
  return failure("{} is not what the genesis file gives a new disk", name);
}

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

// `stored` is of the checkpoint that the ledger comes from.
bool is_first_ledger(const Cluster& cluster, Ledger ledger, const Manifest& stored) {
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
    return ledger.state().ring().capacity() == cluster.remembered_calls() &&
           ledger.state().accounts().size() == genesis.opening.accounts &&
           ledger.state().counters().money == genesis.opening.accounts * genesis.opening.balance;
  }
  std::ignore = Ledger(std::move(ledger));  // so that a large state is not held twice
  Ledger opened = Ledger::open(cluster, *keys);
  return manifest_of(Height{}, StateMachine::first_snapshot(cluster, opened)).pieces == stored.pieces;
}

Expected<> check_first_state(const Cluster& cluster, const std::optional<UpgradeTerms>& upgrade,
                             Files& files) {
  const Height height = upgrade ? upgrade->first_height() : Height{};
  const std::string name = numbered_name(checkpoint_prefix, height.value);
  const auto file = CheckpointFile::open(files, height);
  auto pages = file.and_then(&CheckpointFile::read_pages);
  if (is_unreadable(pages)) return tl::unexpected(pages.error());
  if (!pages) {
    // Copies that are damaged in different places could be pieced together later, into a state that nobody
    // checked. The replica fetches its state instead.
    KEELHOLD_TRY(files.rename(name, std::string(set_aside_prefix) + name));
    return files.sync_names();
  }
  if (upgrade) return file->name().manifest == upgrade->checkpoint ? Expected<>{} : planted(name);
  auto state = StateMachine::restore(cluster, *pages);
  if (!state) return from_other_release(name);
  if (!have_same_pages(*pages, StateMachine::first_snapshot(cluster, state->ledger()))) return planted(name);
  pages->clear();
  if (is_first_ledger(cluster, std::move(state->ledger()), file->manifest())) return {};
  return planted(name);
}

Expected<> check_has_no_records(Files& files, const std::string& log_name) {
  const auto file = files.open(log_name);
  KEELHOLD_TRY(file);
  bool found = false;
  const LogEnd end = read_frames(**file, [&](ByteView bytes) {
    const auto record = decode<LogRecord>(bytes);
    found = found || (record && !std::holds_alternative<LogStart>(*record));
    return record.has_value();
  });
  if (end == LogEnd::other_release) return from_other_release(log_name);
  if (end == LogEnd::unreadable) return unreadable(failure("cannot read {}", log_name));
  return found ? planted(log_name) : Expected<>{};
}

Expected<> write_empty_log(const LogStart& start, Files& files) {
  // A replica begins a file of its own at every start, so nothing is ever appended under this salt.
  FrameBuilder frame(1, 0);
  frame.add(start);
  return write_atomically(files, numbered_name(log_prefix, 1), frame.finish());
}

}  // namespace

Expected<> format_first_disk(const Cluster& cluster, Seat seat, Ledger& ledger, Files& files) {
  KEELHOLD_TRY(CheckpointFile::write(files, Height{}, StateMachine::first_snapshot(cluster, ledger)));
  return write_empty_log({cluster.id(), seat, first_incarnation}, files);
}

Expected<> format_upgraded_disk(const Cluster& cluster, Seat seat, const UpgradeProof& proof,
                                const Snapshot& pages, Files& files) {
  const Height height = proof.terms.first_height();
  KEELHOLD_TRY(write_mirrored(files, proof_name, encode(proof)));
  KEELHOLD_TRY(CheckpointFile::write(files, height, pages));
  return write_empty_log({cluster.id(), seat, proof.terms.first_incarnation_of(seat), height}, files);
}

Expected<std::optional<UpgradeTerms>> upgrade_on(const Cluster& cluster, Files& files) {
  const auto proof = load_record<UpgradeProof>(files, proof_name, max_proof_bytes);
  KEELHOLD_TRY(proof);
  if (!proof->value || !is_authentic(cluster, *proof->value)) return std::nullopt;
  return proof->value->terms;
}

Expected<Incarnation> first_owner_of(const Cluster& cluster, Seat seat, Files& files) {
  return upgrade_on(cluster, files).map([&](const std::optional<UpgradeTerms>& upgrade) {
    return upgrade ? upgrade->first_incarnation_of(seat) : first_incarnation;
  });
}

Expected<> screen_unused_disk(const Cluster& cluster, Files& files) {
  const auto names = files.list();
  KEELHOLD_TRY(names);
  const auto upgrade = upgrade_on(cluster, files);
  KEELHOLD_TRY(upgrade);
  const std::string checkpoint =
      numbered_name(checkpoint_prefix, *upgrade ? (*upgrade)->first_height().value : 0);
  for (const std::string& name : *names) {
    if (*upgrade && name == proof_name) continue;
    if (name == checkpoint) {
      KEELHOLD_TRY(check_first_state(cluster, *upgrade, files));
    } else if (name == numbered_name(log_prefix, 1)) {
      KEELHOLD_TRY(check_has_no_records(files, name));
    } else if (name != std::string(set_aside_prefix) + checkpoint) {
      // Even an empty file can mean something, such as that vaults hold segments which they do not.
      return planted(name);
    }
  }
  return {};
}

}  // namespace keelhold
