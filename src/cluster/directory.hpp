#pragma once

#include <filesystem>

#include "os/cluster_files.hpp"
#include "warden/shell/config.hpp"

namespace keelhold {

// Where an upgrade leaves the old files, in a cluster's directory and in each home. Nothing reads them again.
inline constexpr const char* before_upgrade_name = "before-upgrade";

// Where everything is in a cluster's directory. On many machines each has its own part of one, under the
// same names.
class ClusterDirectory {
 public:
  using Path = std::filesystem::path;

  explicit ClusterDirectory(const Path& root)
      : root_(std::filesystem::weakly_canonical(std::filesystem::absolute(root))) {}

  const Path& root() const { return root_; }

  // Public.
  Path plan() const { return root_ / "cluster.toml"; }
  Path genesis() const { return root_ / "genesis"; }
  Path gateway_public_keys() const { return root_ / "gateway-public-keys"; }
  Path images() const { return root_ / "images"; }
  Path warden_list() const { return root_ / warden_list_name; }
  Path address_list() const { return root_ / address_list_name; }
  // The latest that was seen to come into force here.
  Path delegation() const { return root_ / "delegation"; }
  // The last order that was seen to raise the ledger's version here.
  Path version_motion() const { return root_ / "version.motion"; }
  Path founding_motion() const { return root_ / "founding.motion"; }
  // In what `upgrade --into` wrote. In a cluster's directory, it is the upgrade to format 2.
  Path upgrade_motion() const { return root_ / "upgrade.motion"; }
  Path applied_upgrade() const { return root_ / "upgrade-to-3.motion"; }
  // The ledger and the segments that a recovered cluster starts from.
  Path recovered() const { return root_ / "recovered"; }
  // The requests that a recovery found outside any block, and did not execute.
  Path left_out() const { return root_ / "left-out.csv"; }

  // Secret.
  Path keys() const { return root_ / "keys"; }
  Path gateway_keys() const { return keys() / "gateways"; }
  Path operator_key(std::size_t index) const { return keys() / fmt::format("operator-{}", index); }
  Path clerk_key() const { return keys() / "clerk"; }
  Path console_key() const { return keys() / "console"; }
  Path recycler_key() const { return keys() / "recycler"; }

  // Beside `keelhold recycle`. A template is the agent.toml that each new machine of that name gets.
  Path recycler_home(Seat seat) const { return root_ / "recycling" / fmt::format("seat{}", seat); }
  Path agent_template(const std::string& name) const { return root_ / "templates" / (name + ".toml"); }

  // One machine's each. Both kinds of home hold a `key` and a `lock`.
  Path wardens() const { return root_ / "wardens"; }
  Path warden_home(Seat seat) const { return wardens() / fmt::format("seat{}", seat); }
  Path warden_config(Seat seat) const { return warden_home(seat) / "warden.toml"; }
  Path hosts() const { return root_ / "hosts"; }
  Path host_home(const std::string& name) const { return hosts() / name; }
  Path agent_config(const std::string& name) const { return host_home(name) / "agent.toml"; }

  // A seat's vault hosts share its store, unless their configuration names another.
  Path stores() const { return root_ / "stores"; }
  // A bucket's file, if one was put there, and else a directory.
  Path store(Seat seat) const {
    Path bucket = stores() / fmt::format("seat{}.toml", seat);
    std::error_code none;
    return exists(bucket, none) ? bucket : bucket.replace_extension();
  }

  // Only when all of the cluster is on one machine.
  Path logs() const { return root_ / "logs"; }
  Path supervisor_lock() const { return root_ / "supervisor.lock"; }
  Path up_lock() const { return root_ / "up.lock"; }
  Path unfinished_mark() const { return root_ / "unfinished"; }
  // A recovery makes the new cluster here, and marks it once it is whole and about to take the old one's
  // place.
  Path next_cluster() const { return root_ / "recovering"; }
  Path recovery_mark() const { return next_cluster() / "whole"; }

  // What making a cluster writes. The genesis file comes last.
  std::vector<Path> parts() const {
    return {plan(),
            gateway_public_keys(),
            images(),
            warden_list(),
            address_list(),
            delegation(),
            version_motion(),
            founding_motion(),
            upgrade_motion(),
            applied_upgrade(),
            recovered(),
            left_out(),
            keys(),
            wardens(),
            hosts(),
            stores(),
            genesis()};
  }

  Expected<> check_vacant() const;
  void remove_parts() const;

  // With the hosts of each warden's configuration that is here, which may have moved since the founding.
  Expected<Cluster> load_cluster_with_hosts() const;
  // By seat.
  Expected<std::vector<WardenConfig>> load_warden_configs() const;

 private:
  Path root_;
};

}  // namespace keelhold
