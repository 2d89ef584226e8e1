#include <sys/prctl.h>

#include "cli/command.hpp"
#include "cli/store/verify.hpp"
#include "host/store_identity.hpp"
#include "os/cluster_files.hpp"
#include "os/ownership.hpp"
#include "os/threads.hpp"
#include "vault/s3/s3_store.hpp"
#include "vault/s3/sealing.hpp"

namespace keelhold::cli {
namespace {

// A vault must find out within its first seconds that the service hangs. Making a bucket takes longer.
constexpr auto serving_timeout = 5s;
constexpr auto setup_timeout = 30s;
// radosgw 16 keeps a lock's end in 32 bits, and takes one after 2106 for ended.
constexpr u32 max_retention_days = 50 * 365;

struct Options {
  std::filesystem::path file;
  std::filesystem::path agent_config;
  u32 retention_days = 0;
  int readers = 0;
};

Expected<> prove(S3Client& client, Output& output) {
  const auto proof = prove_sealed(client);
  KEELHOLD_TRY(proof);
  const BucketConfig& config = client.config();
  output.json = {{"sealed", true},
                 {"bucket", config.bucket},
                 {"retention_days", proof->retention_days},
                 {"refused", proof->refused}};
  output.say("The bucket {} at {} is sealed. It locks each object for {} days, and refused to:",
             config.bucket, config.endpoint, proof->retention_days);
  for (const std::string& action : proof->refused) output.say("  {}", action);
  return {};
}

// Until all lanes have closed. One that carries nonsense is closed, and the others go on.
void serve(S3Client& client, int readers) {
  S3Store store(client);
  std::vector<std::thread> threads;
  std::vector<Descriptor> lanes = inherited_lanes(0, offer_lanes + readers * read_lanes);
  for (Descriptor& lane : lanes) {
    const bool is_writers = threads.size() < offer_lanes;
    threads.push_back(start_thread("bucket", Priority::lowered, [&store, &lane, is_writers] {
      std::ignore = is_writers ? serve_writes(lane, store, WriteRights::create_and_sync, [](u64 /*bytes*/) {})
                               : serve_reads(lane, store);
      lane = {};
    }));
  }
  for (std::thread& thread : threads) thread.join();
}

Expected<> accept(const std::filesystem::path& agent_config, Output& output) {
  const auto config = load_agent_config(agent_config);
  KEELHOLD_TRY(config);
  if (config->role != Role::vault) return failure("{} has no store: name a vault host's file", config->name);
  const auto cluster = load_cluster(config->genesis);
  KEELHOLD_TRY(cluster);
  const std::filesystem::path home = canonical(agent_config).parent_path();
  if (!is_bucket_file(config->store)) KEELHOLD_TRY(become_owner_of(home));
  StoreIdentity identity(*cluster, *config, home);
  if (const auto adopted = identity.adopt(); !adopted && !identity.open_if_own())
    return tl::unexpected(adopted.error());
  KEELHOLD_TRY(identity.accept());
  output.json = {{"store", config->store.string()}};
  output.say("{} now counts as the store of seat {}, whatever it lacks.", config->store.string(),
             config->seat);
  return {};
}

Expected<> run(const Options& options, Output& output) {
  if (!options.agent_config.empty()) return accept(options.agent_config, output);
  ::prctl(PR_SET_DUMPABLE, 0);
  output.json["sealed"] = false;
  auto config = load_bucket_config(options.file);
  KEELHOLD_TRY(config);
  S3Client client(std::move(*config), options.readers > 0 ? serving_timeout : setup_timeout);
  if (options.readers > 0) {
    serve(client, options.readers);
    return {};
  }
  if (options.retention_days > 0) KEELHOLD_TRY(seal_bucket(client, options.retention_days));
  return prove(client, output);
}

}  // namespace

Action store_command(CLI::App& command) {
  command.require_subcommand(1);
  auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* summary) {
    CLI::App* verb = command.add_subcommand(name, summary);
    verb->add_option("file", options->file, "The bucket's .toml file, with its endpoint and key")->required();
    return verb;
  };
  add("seal", "Create a bucket, seal it for good, and prove that it refuses a delete")
      ->add_option("--retention-days", options->retention_days, "For how long each object is locked")
      ->required()
      ->check(CLI::Range(1U, max_retention_days));
  add("check", "Prove again that a bucket refuses a delete");
  command.add_subcommand("accept", "Let a new store count, although part of the journal is lost for good")
      ->add_option("--config", options->agent_config, "The vault host's agent.toml")
      ->required();
  CLI::App* verify = command.add_subcommand(
      "verify", "Test a backup with no cluster and no key, and say where a restore from it would end");
  const Action verify_action = verify_command(*verify);
  add("serve", "Answer the sockets that an agent, `audit` or `recover` passes to this process")
      ->add_option("--readers", options->readers, "How many processes read")
      ->required()
      ->check(CLI::Range(1, 2));
  return [=](Output& output) { return verify->parsed() ? verify_action(output) : run(*options, output); };
}

}  // namespace keelhold::cli
