#include "host/config.hpp"

#include "io/config_file.hpp"

namespace keelhold {

Expected<AgentConfig> load_agent_config(const std::filesystem::path& file) {
  auto table = ConfigTable::load(file);
  KEELHOLD_TRY(table);
  const std::string role = table->text("role");
  if (role != "replica" && role != "vault") table->reject("role", R"(must be "replica" or "vault")");
  AgentConfig config{.name = table->text("name"),
                     .seat = table->number<Seat>("seat"),
                     .role = role == "vault" ? Role::vault : Role::replica,
                     .bays = table->number<Bay>("bays", 1),
                     .listen = table->address("listen"),
                     .genesis = table->path("genesis"),
                     .images = table->path("images"),
                     .allow_no_sandbox = table->flag("allow_no_sandbox", false)};
  ResourceLimits& limits = config.limits;
  limits = {.memory = table->size("max_memory", limits.memory),
            .file_size = table->size("max_file_size", limits.file_size),
            .open_files = table->number<u32>("max_open_files", limits.open_files),
            .threads = table->number<u32>("max_threads", limits.threads)};
  KEELHOLD_TRY(table->finish());
  return config;
}

std::string to_toml(const AgentConfig& config) {
  return fmt::format(
      R"(# keelhold agent --config FILE. The agent's key and the host's disks are beside this file.
name = "{}"
seat = {}
role = "{}"
bays = {}
listen = "{}"
genesis = "{}"
images = "{}"
allow_no_sandbox = {}
# For each process.
max_memory = {}
max_file_size = {}
max_open_files = {}
max_threads = {}
)",
      config.name, config.seat, config.role == Role::vault ? "vault" : "replica", config.bays,
      to_string(config.listen), config.genesis.string(), config.images.string(), config.allow_no_sandbox,
      config.limits.memory, config.limits.file_size, config.limits.open_files, config.limits.threads);
}

}  // namespace keelhold
