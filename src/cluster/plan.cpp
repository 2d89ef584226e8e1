#include "cluster/plan.hpp"

#include <fmt/ranges.h>

#include "cluster/host_names.hpp"
#include "cluster/key_folder.hpp"
#include "os/cluster_files.hpp"
#include "os/random.hpp"
#include "os/units.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::array retired_settings{"vault_bays", "shard_size", "copy_rate"};
// Few, because gateways and peers try them all when they look for the cluster.
constexpr std::size_t loopback_replica_hosts = 4;
constexpr std::size_t loopback_vault_hosts = 2;
constexpr std::size_t loopback_door_hosts = 2;
// Below the ports that the kernel gives to outgoing connections.
constexpr u16 lowest_port = 10'000;
constexpr u16 port_choices = 6'000;

std::vector<std::string> texts_of(const std::vector<Address>& addresses) {
  std::vector<std::string> texts;
  texts.reserve(addresses.size());
  for (const Address& address : addresses) texts.push_back(to_string(address));
  return texts;
}

PlanKeys read_keys(ConfigTable& table) {
  return {table.public_keys("operator_keys"), table.public_key("clerk_key"), table.public_key("console_key"),
          table.has("gateway_keys") ? table.public_keys("gateway_keys") : std::vector<PublicKey>{}};
}

void count_keys(ConfigTable& table, ClusterPlan& plan) {
  const auto count = [&]<class Number>(const char* name, Number& number, const std::vector<PublicKey>& keys) {
    if (table.has(name) && number != keys.size())
      table.reject(name, fmt::format("must be {}, as many as have keys", keys.size()));
    number = static_cast<Number>(std::min<std::size_t>(keys.size(), std::numeric_limits<Number>::max()));
  };
  count("operators", plan.operators, plan.keys->operators);
  count("gateways", plan.opening.gateways, plan.keys->gateways);
}

SeatKeys read_keys(ConfigTable& table, const SeatPlan& seat) {
  const auto for_each = [&](const char* name, const std::vector<Address>& hosts) {
    std::vector<PublicKey> keys = table.public_keys(name);
    if (keys.size() != hosts.size())
      table.reject(name, fmt::format("must have {} keys, one for each host", hosts.size()));
    return keys;
  };
  return {table.public_key("warden_key"), for_each("replica_host_keys", seat.replica_hosts),
          for_each("vault_host_keys", seat.vault_hosts),
          seat.door_hosts.empty() ? std::vector<PublicKey>() : for_each("door_host_keys", seat.door_hosts)};
}

}  // namespace

Expected<ClusterPlan> load_plan(const std::filesystem::path& file) {
  auto table = ConfigTable::load(file);
  KEELHOLD_TRY(table);
  ClusterPlan plan{.format = table->format()};
  const auto read = [&]<class Number>(std::string_view key, Number& value) {
    value = table->number<Number>(key, value);
  };
  read("accounts", plan.opening.accounts);
  read("gateways", plan.opening.gateways);
  read("institutions", plan.opening.institutions);
  read("opening_balance", plan.opening.balance);
  read("operators", plan.operators);
  read("operator_threshold", plan.operator_threshold);
  read("segment_bits", plan.segment_bits);
  read("door_bays", plan.door_bays);
  read("doors", plan.doors);
  read("ledger_version", plan.ledger_version);
  if (table->has("faults")) plan.faults = table->number<u16>("faults", 0);
  for (const char* key : retired_settings) table->size(key, 0);
  plan.history_bytes = table->size("history", 0);
  plan.created = Time(std::chrono::seconds(table->number<u32>("created", 0)));
  plan.one_machine = table->flag("one_machine", false);
  plan.drill = table->flag("drill", false);
  plan.allow_no_sandbox = table->flag("allow_no_sandbox", false);
  plan.rebuild_period = table->duration("rebuild_period", plan.rebuild_period);
  if (table->has("scrub_rate")) plan.scrub_bytes_per_second = table->size("scrub_rate", 0);
  plan.shared_store = table->flag("shared_store", false);
  plan.kill_first = table->flag("kill_first", false);
  const bool has_folder = table->has("key_folder");
  if (table->has("operator_keys")) plan.keys = read_keys(*table);
  for (ConfigTable& seat : table->tables("seat")) {
    const auto hosts = [&](const char* key) { return seat.addresses(key, resolve_address); };
    plan.seats.push_back(
        {seat.address("warden", resolve_address), hosts("replica_hosts"), hosts("vault_hosts")});
    if (seat.has("door_hosts")) plan.seats.back().door_hosts = hosts("door_hosts");
    if (seat.has("site")) plan.seats.back().site = seat.text("site");
    if (has_folder && (plan.keys || seat.has("warden_key")))
      return failure("{} has a key_folder, so it must name no key itself", file.string());
    if (plan.keys) plan.keys->seats.push_back(read_keys(seat, plan.seats.back()));
    if (!plan.keys && seat.has("warden_key")) {
      return failure("{} names some keys, so it must name all: add operator_keys", file.string());
    }
  }
  if (has_folder) {
    const std::filesystem::path folder = table->path("key_folder");
    KEELHOLD_TRY(table->finish());
    auto keys = load_key_folder(folder, plan.seats);
    KEELHOLD_TRY(keys);
    plan.keys = std::move(*keys);
  }
  if (plan.keys) count_keys(*table, plan);
  KEELHOLD_TRY(table->finish());
  return plan;
}

std::string without_retired_settings(const std::string& text) {
  std::string rest = text;
  for (const char* key : retired_settings) {
    const std::string start = fmt::format("\n{} = ", key);
    const std::size_t at = rest.find(start);
    if (at == std::string::npos) continue;
    const std::size_t end = rest.find_first_not_of("0123456789", at + start.size());
    if (end != std::string::npos && rest[end] == '\n') rest.erase(at, end - at);
  }
  return rest;
}

std::string to_toml(const ClusterPlan& plan) {
  std::string text = "# What this cluster was made from.\n";
  const auto write = [&](std::string_view key, const auto& value) {
    text += fmt::format("{} = {}\n", key, value);
  };
  if (plan.format > 1) write("format", plan.format);
  if (const auto thresholds = plan.thresholds(); thresholds && thresholds->spares() > 0)
    write("faults", thresholds->f());
  write("accounts", plan.opening.accounts);
  write("gateways", plan.opening.gateways);
  write("institutions", plan.opening.institutions);
  write("opening_balance", plan.opening.balance);
  write("operators", plan.operators);
  write("operator_threshold", plan.operator_threshold);
  write("segment_bits", plan.segment_bits);
  write("door_bays", plan.door_bays);
  write("doors", plan.doors);
  write("history", plan.history_bytes);
  write("created", plan.created.time_since_epoch() / 1s);
  write("one_machine", plan.one_machine);
  write("drill", plan.drill);
  write("allow_no_sandbox", plan.allow_no_sandbox);
  write("rebuild_period", fmt::format("\"{}\"", format_duration(plan.rebuild_period)));
  if (plan.scrub_bytes_per_second) write("scrub_rate", *plan.scrub_bytes_per_second);
  if (plan.shared_store) write("shared_store", true);
  write("kill_first", plan.kill_first);
  for (const SeatPlan& seat : plan.seats) {
    text += fmt::format("\n[[seat]]\nwarden = \"{}\"\n", to_string(seat.warden));
    if (!seat.site.empty()) write("site", fmt::format("{:?}", seat.site));
    write("replica_hosts", texts_of(seat.replica_hosts));
    write("vault_hosts", texts_of(seat.vault_hosts));
    if (!seat.door_hosts.empty()) write("door_hosts", texts_of(seat.door_hosts));
  }
  return text;
}

Expected<> store_plan(const ClusterPlan& plan, const std::filesystem::path& file) {
  return store_file(file, bytes_of(to_toml(plan)), Readers::everyone);
}

Expected<std::vector<SeatPlan>> loopback_seats(std::size_t seats, bool has_doors) {
  // The largest cluster spills into the block after its own.
  static_assert(limits::seats * (1 + loopback_replica_hosts + loopback_vault_hosts + loopback_door_hosts) <
                511);
  KEELHOLD_TRY(Thresholds::of(seats));
  // 127.x.y.0, keeping clear of 127.0.*, where other services listen.
  const auto block = static_cast<u32>(0x100 + random_u64() % 0xfe00);
  Address last{(127U << 24) | (block << 8), static_cast<u16>(lowest_port + random_u64() % port_choices)};
  const auto next = [&] { return last = {last.ip.v4() + 1, last.port}; };
  std::vector<SeatPlan> all(seats);
  for (SeatPlan& seat : all) {
    seat.warden = next();
    std::generate_n(std::back_inserter(seat.replica_hosts), loopback_replica_hosts, next);
    std::generate_n(std::back_inserter(seat.vault_hosts), loopback_vault_hosts, next);
    std::generate_n(std::back_inserter(seat.door_hosts), has_doors ? loopback_door_hosts : 0, next);
  }
  return all;
}

}  // namespace keelhold
