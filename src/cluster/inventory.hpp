#pragma once

// What one machine's directory holds, and what is wrong with it. Every command that replaces a cluster's
// files starts from this, so that none passes over a disk that another would find.

#include <set>

#include "cluster/directory.hpp"
#include "cluster/format_line.hpp"
#include "host/config.hpp"

namespace keelhold {

// A warden's or a host's folder, with a configuration that can be read. Every machine has the folders of all
// wardens, most with nothing else in them.
struct Home {
  std::filesystem::path path;
  std::filesystem::path config_file;
  FormatLine line;
  Seat seat = 0;
  std::variant<WardenConfig, AgentConfig> config;

  bool is_host_of(Role role) const;
  // It holds more than its configuration, so its warden or agent runs on this machine.
  bool is_in_use() const;
};

// Where the machine has a cluster's files, or would have them.
struct Location {
  enum class Kind : u8 {
    homes,   // the folder of all wardens, or of all hosts
    stores,  // the folder of all stores
    warden,
    host,
    disks,
    witness,
    store,
  };

  enum class State : u8 {
    present,  // or cannot be looked at, which its reader then finds
    absent,
    empty,   // as a mount point is while its volume is away
    broken,  // a folder that cannot be listed, or a home whose configuration cannot be read
  };

  Kind kind = Kind::homes;
  std::filesystem::path path;
  State state = State::present;
  Error trouble;  // if it is broken
  // By the host's or the store's name. Only the agent can write a host's configuration, so a name that this
  // contradicts says nothing. Door hosts hold no data, and have no owner.
  std::optional<Seat> seat;
  Role role = Role::replica;
};

class Inventory {
 public:
  enum class Formats : u8 { current, any };  // a configuration of another format is broken

  // It changes nothing, and fails at nothing: what is wrong is in the locations.
  Inventory(const Cluster& cluster, const ClusterDirectory& directory, Formats formats);

  const ClusterDirectory& directory() const { return directory_; }
  // The wardens' come first.
  const std::vector<Home>& homes() const { return homes_; }
  // A store that several hosts name is there once for each.
  const std::vector<Location>& locations() const { return locations_; }
  Seat seats() const { return seats_; }
  // As in `seat2-vault0`, whether or not there is such a host.
  std::optional<std::pair<Seat, Role>> owner_by_name(std::string_view host) const;

  // Each of these fails, and names the first place that is in the way.

  Expected<> check_nothing_is_broken() const;
  // Every folder among the homes has a configuration. A cluster on one machine also has a home for each
  // warden, and for each host that a warden names.
  Expected<> check_no_home_is_missing() const;
  // At or below `tree`, which is about to be replaced. The next boot would mount the old files over the new.
  Expected<> check_no_volume_is_away(const std::filesystem::path& tree) const;

 private:
  // Returns what it holds.
  std::set<std::filesystem::path> add_group(Location::Kind kind, const std::filesystem::path& folder);
  void add_warden(const std::filesystem::path& path);
  void add_host(const std::filesystem::path& path);
  void add_home(Location location, const std::filesystem::path& config_file, const Expected<Home>& home);

  ClusterDirectory directory_;
  Seat seats_;
  Formats formats_;
  std::vector<Home> homes_;
  std::vector<Location> locations_;
};

}  // namespace keelhold
