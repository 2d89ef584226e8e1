#include "cli/store/verify.hpp"

#include "cli/options.hpp"
#include "client/text_forms.hpp"
#include "cluster/provision.hpp"
#include "cluster/store_check.hpp"
#include "host/open_store.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path store;
  bool accept_lost_history = false;
};

void report(const Options& options, const Salvaged& restored, Output& output) {
  const EndOfStores& end = restored.end_of_stores.value();
  output.json = {{"ok", true},
                 {"position", end.position},
                 {"time", format_time(end.time)},
                 {"checkpoint", end.checkpoint ? nlohmann::ordered_json(end.checkpoint->value) : nullptr},
                 {"checkpoints_passed_over", end.checkpoints_passed_over},
                 {"journal_root", to_hex(restored.descent.found_root())}};
  output.say("{} can be restored. A restore would end before position {}, at {}.", options.store.string(),
             end.position, format_time(end.time));
  output.say("  {}", end.checkpoint
                         ? fmt::format("It would use the checkpoint of height {}.", *end.checkpoint)
                         : "It has no checkpoint, so it ends with its last full segment.");
  if (end.checkpoints_passed_over > 0)
    output.say("  {} later checkpoints are unfinished.", end.checkpoints_passed_over);
  if (options.accept_lost_history) output.say("  The segments before that checkpoint were NOT checked.");
}

Expected<> verify(const Options& options, Output& output) {
  output.json["ok"] = false;
  const ClusterDirectory directory(options.directory);
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  auto keys = load_gateway_keys(*cluster, directory);
  KEELHOLD_TRY(keys);
  const auto store = open_existing_store(options.store);
  KEELHOLD_TRY(store);
  const auto restored = verify_store(*cluster, **store,
                                     {.opening_keys = std::move(*keys),
                                      .keep_stores = options.accept_lost_history,
                                      .date = Clock().now(),
                                      .accept_lost_history = options.accept_lost_history});
  if (!restored) return in_context(options.store.string(), restored.error());
  // A new ledger's store is like this too, but so is a copy that has lost everything, and a job must notice.
  if (restored->end_of_stores.value().position == 0) {
    return failure(
        "{} holds NO ENTRY, so it is no backup yet: a restore would have only the opening balances",
        options.store.string());
  }
  report(options, *restored, output);
  return {};
}

}  // namespace

Action verify_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command
      .add_option("store", options->store, "A store or a copy of one: a directory, or a bucket's .toml file")
      ->required();
  add_directory(command, options->directory);
  // See SalvageOrders::accept_lost_history.
  command.add_flag("--accept-lost-history", options->accept_lost_history,
                   "For a ledger with a hole in its history: check only from the newest checkpoint on");
  return [options](Output& output) { return verify(*options, output); };
}

}  // namespace keelhold::cli
