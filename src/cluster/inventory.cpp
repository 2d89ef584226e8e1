#include "cluster/inventory.hpp"

#include "cluster/data_folders.hpp"
#include "cluster/plan.hpp"
#include "os/config_file.hpp"
#include "witness/shell/run.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using Kind = Location::Kind;
using State = Location::State;

Location look_at(Kind kind, const fs::path& path, std::optional<Seat> seat = {}, Role role = Role::replica) {
  Location location{.kind = kind, .path = path, .seat = seat, .role = role};
  std::error_code unseen;
  if (fs::symlink_status(path, unseen).type() == fs::file_type::not_found) {
    location.state = State::absent;
  } else if (const auto entries = entries_of(path); entries && entries->empty()) {
    location.state = State::empty;
  }
  return location;
}

template <class Config>
Expected<Home> load_home(const fs::path& file, Inventory::Formats formats,
                         Expected<Config> (*read)(ConfigTable),
                         Expected<Config> (*load_current)(const fs::path&)) {
  const bool is_current = formats == Inventory::Formats::current;
  const auto line = is_current ? current_format_line : read_format_line(file);
  KEELHOLD_TRY(line);
  const auto config = is_current ? load_current(file) : ConfigTable::load(file).and_then(read);
  KEELHOLD_TRY(config);
  if constexpr (std::is_same_v<Config, WardenConfig>) {
    return Home{file.parent_path(), file, *line, config->settings.seat, *config};
  } else {
    return Home{file.parent_path(), file, *line, config->seat, *config};
  }
}

}  // namespace

bool Home::is_host_of(Role role) const {
  const auto* host = std::get_if<AgentConfig>(&config);
  return host != nullptr && host->role == role;
}

bool Home::is_in_use() const {
  // Editors leave their copies of a configuration beside it.
  const auto is_more = [&](const fs::path& entry) {
    return entry.filename().native().find(config_file.filename()) == std::string::npos;
  };
  const auto entries = entries_of(path);
  return !entries || std::ranges::any_of(*entries, is_more);
}

Inventory::Inventory(const Cluster& cluster, const ClusterDirectory& directory, Formats formats)
    : directory_(directory), seats_(cluster.seats()), formats_(formats) {
  std::error_code unseen;
  for (const fs::path& path : add_group(Kind::homes, directory.wardens())) {
    if (!fs::is_regular_file(path, unseen)) add_warden(path);
  }
  for (const fs::path& path : add_group(Kind::homes, directory.hosts())) {
    if (!fs::is_regular_file(path, unseen)) add_host(path);
  }
  std::set<fs::path> stores = add_group(Kind::stores, directory.stores());
  for (Seat seat = 0; seat < seats_; ++seat) {
    locations_.push_back(look_at(Kind::store, directory.store(seat), seat, Role::vault));
    stores.erase(directory.store(seat));
  }
  // An agent was killed as it made one.
  std::erase_if(stores, [](const fs::path& path) { return path.native().ends_with(partial_suffix); });
  for (const fs::path& path : stores) locations_.push_back(look_at(Kind::store, path, {}, Role::vault));
}

std::set<fs::path> Inventory::add_group(Kind kind, const fs::path& folder) {
  Location& group = locations_.emplace_back(look_at(kind, folder));
  auto entries = entries_of(folder);
  if (entries) return std::move(*entries);
  group.state = State::broken;
  group.trouble = entries.error();
  return {};
}

void Inventory::add_warden(const fs::path& path) {
  const fs::path file = path / "warden.toml";
  add_home(look_at(Kind::warden, path), file,
           load_home(file, formats_, read_warden_config, load_warden_config));
}

void Inventory::add_host(const fs::path& path) {
  const fs::path file = path / "agent.toml";
  const auto home = load_home(file, formats_, read_agent_config, load_agent_config);
  Location host = look_at(Kind::host, path);
  const auto owner = owner_by_name(path.filename().native());
  if (owner && (!home || (home->seat == owner->first && home->is_host_of(owner->second))))
    std::tie(host.seat, host.role) = *owner;
  add_home(host, file, home);
  locations_.push_back(look_at(Kind::disks, path / "disks", host.seat, host.role));
  locations_.push_back(look_at(Kind::witness, witness_directory(path), host.seat, host.role));
  if (!home || !home->is_host_of(Role::vault)) return;
  const fs::path store = std::get<AgentConfig>(home->config).store.lexically_normal();
  locations_.push_back(look_at(Kind::store, store, host.seat, Role::vault));
}

void Inventory::add_home(Location location, const fs::path& config_file, const Expected<Home>& home) {
  if (home && home->seat < seats_) {
    homes_.push_back(*home);
  } else if (std::error_code unseen; fs::status(config_file, unseen).type() != fs::file_type::not_found) {
    location.state = State::broken;
    location.trouble =
        home ? failure("the cluster has no seat {}: set `seat` in {}", home->seat, config_file.string())
                   .value()
             : home.error();
  }
  locations_.push_back(std::move(location));
}

std::optional<std::pair<Seat, Role>> Inventory::owner_by_name(std::string_view host) const {
  for (Seat seat = 0; seat < seats_; ++seat) {
    for (const Role role : {Role::replica, Role::vault}) {
      if (host.starts_with(fmt::format("seat{}-{}", seat, name_of(role)))) return std::pair(seat, role);
    }
  }
  return std::nullopt;
}

Expected<> Inventory::check_nothing_is_broken() const {
  const auto broken = std::ranges::find(locations_, State::broken, &Location::state);
  return broken == locations_.end() ? Expected<>() : tl::unexpected(broken->trouble);
}

Expected<> Inventory::check_no_home_is_missing() const {
  std::set<fs::path> missing;
  for (const Location& location : locations_) {
    if (location.kind == Kind::homes && location.state != State::absent) missing.insert(location.path);
    if (location.kind != Kind::warden && location.kind != Kind::host) continue;
    missing.erase(location.path.parent_path());
    missing.insert(location.path);
  }
  if (fs::exists(directory_.plan())) {
    const auto plan = load_plan(directory_.plan());
    KEELHOLD_TRY(plan);
    for (Seat seat = 0; plan->one_machine && seat < seats_; ++seat)
      missing.insert(directory_.warden_home(seat));
    for (const Home& home : homes_) {
      const auto* warden = std::get_if<WardenConfig>(&home.config);
      if (warden == nullptr || !plan->one_machine) continue;
      for (const PoolHost& host : warden->settings.hosts) missing.insert(directory_.host_home(host.name));
    }
  }
  for (const Home& home : homes_) missing.erase(home.path);
  if (missing.empty()) return {};
  return failure("{} is missing, or holds no configuration: mount it, or put its files back",
                 missing.begin()->string());
}

Expected<> Inventory::check_no_volume_is_away(const fs::path& tree) const {
  for (const Location& location : locations_) {
    if (location.state != State::empty || !(location.path / "").native().starts_with((tree / "").native()))
      continue;
    return failure(
        "{} is empty, as if its volume were not mounted. Put a plain copy of that there, and mount nothing "
        "there at later boots. Or remove the folder, if what it held is gone for good",
        location.path.string());
  }
  return {};
}

}  // namespace keelhold
