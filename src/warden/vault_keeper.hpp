#pragma once

#include <set>

#include "warden/keeper.hpp"

namespace keelhold {

// Keeps the seat's vault: adds shards ahead of the journal, and rebuilds each, new beside old.
class VaultKeeper : Keeper {
 public:
  using Keeper::Keeper;

  void decide();
  void describe(WardenStatus& status) const;
  bool has_hosts() const { return has_vault_hosts_; }
  // Each shard has a copy that has verified its share of the journal.
  bool holds_all() const;
  // Some shard needs a new copy, and no bay is free for it.
  bool lacks_bay() const;
  // A wipe waits for the word of a replica's process that is started from now on.
  bool wants_new_replica() const { return wants_new_replica_; }

 private:
  // A shard's disks that are not being wiped, oldest first.
  using Copies = std::vector<ShardDisk*>;

  // Of a copy that is being replaced.
  struct Retirement {
    Time caught_up_at;        // when its replacement last was
    Time stays_until;         // it was stopped in vain, and does not make room before then
    bool makes_room = false;  // it is stopped for that
    std::optional<Time> stopped_at;
    u64 last_serial = 0;             // of any order that was given by then
    bool asked_for_replica = false;  // since then
    std::optional<u64> read;         // of the ledger, begun since it gains no more
  };

  // Of a shard's newest copy, while that is not whole.
  struct Progress {
    SegmentNumber held_below = 0;  // the most that any process on its disk has reported
    SegmentNumber present_below = 0;
    Duration without_gain{};  // while its segments were to be had
  };

  Copies copies_of(u32 shard) const;
  u32 shards_needed() const;
  void tend(u32 shard);
  bool wants_new_copy(const Copies& copies) const;
  bool add_copy(u32 shard);
  // With a shard, hosts that have failed or have no room for it do not count.
  bool is_last_host(HostId host, std::optional<u32> shard = {}) const;
  // For a new copy, or for the rest of one that has been `begun` there.
  bool has_room(HostId host, u32 shard, const ShardDisk* begun = nullptr) const;
  bool is_unstarted_twin(const ShardDisk& copy) const;
  bool may_wait_for_room(HostId host, u32 shard) const;
  bool waits_for_room(const ShardDisk& copy) const;
  std::optional<Place> fresh_place(u32 shard) const;
  std::optional<Place> fresh_place(u32 shard, bool takes_avoided_hosts) const;
  void notice_cut_off_copies();
  bool is_cut_off(const ShardDisk& copy) const;
  bool is_cut_off(HostId host) const;
  void watch_progress(const Copies& copies, Duration elapsed);
  bool is_stuck(const ShardDisk& copy) const;
  void avoid_host_of(const ShardDisk& copy);
  bool has_failed(HostId host) const;
  bool crowds_out(const ShardDisk& earlier, const ShardDisk& later) const;
  bool is_regained(u32 shard);
  void watch_others_word();
  bool may_begin_making_room() const;
  void keep_alive(ShardDisk& copy);
  void retire(ShardDisk& old, const ShardDisk& newest);
  bool gains_no_more(const Disk& disk) const;
  bool starts_too_slowly(const ShardDisk& copy) const;
  bool keeps_failing(const ShardDisk& copy) const;

  // It has verified and synced its share of the first `sealed` segments.
  bool holds(const ShardDisk& copy, SegmentNumber sealed) const;
  // Vaults of 2f + 1 other seats have verified all that is sealed of its range, by the incumbent's word.
  bool is_held_elsewhere(u32 shard) const;
  bool is_held_elsewhere(u32 shard, const ReplicaDisk* witness) const;
  // Checked or not. An old copy leaves checking to the new one, so this is all that it can show.
  bool has_files(const ShardDisk& copy, SegmentNumber sealed) const;
  void describe_shard(u32 shard, WardenStatus& status) const;

  bool has_vault_hosts_ = std::ranges::count(settings_.hosts, Role::vault, &PoolHost::role) > 0;
  std::map<Incarnation, Retirement> retirements_;
  std::map<u32, u32> slow_starts_borne_;  // by shard, since it was last rebuilt
  std::set<u32>
      crowded_;  // shards of which a new copy has failed beside the old, since they were last rebuilt
  std::map<u32, u64> missing_reads_;         // of the ledger, by missing shard
  std::map<Incarnation, Time> alone_since_;  // copies that have heard from too few replicas
  std::map<HostId, Time> cut_off_until_;
  std::map<Incarnation, Progress> progress_;
  std::map<HostId, Time> failed_until_;
  std::set<Incarnation> failed_wipes_;
  std::map<Incarnation, u64> stored_bytes_;  // as each copy last reported
  std::set<Incarnation> outgrown_;           // new copies that no longer fit on their hosts
  Time last_decided_ = runtime_.now();
  bool wants_new_replica_ = false;
  SegmentNumber furthest_word_ = 0;  // how far other seats' word has lately reached
  Time furthest_word_at_;
  bool word_has_receded_ = false;
  Time began_making_room_;
  bool may_make_room_ = false;  // in this decision
};

}  // namespace keelhold
