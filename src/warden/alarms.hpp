#pragma once

// Every alarm. Each has an entry under its name in docs/operator/runbook.md, a test in which it begins and
// ends, and a rule in deploy/prometheus/alerts.yml that fits its severity.

#include "base/codec.hpp"

namespace keelhold {

enum class AlarmSeverity : u8 {
  page,
  page_if_many,  // when more than f seats raise it, since one replica may lie
  ticket,
};

std::string_view name_of(AlarmSeverity severity);

struct AlarmKind {
  std::string_view name;
  AlarmSeverity severity;
  std::string_view meaning;

  std::string runbook_entry() const;
};

// clang-format off
inline constexpr AlarmKind alarm_kinds[] = {
    // The seat and its warden
    {"warden_silent", AlarmSeverity::page, "The warden does not answer"},
    {"cluster_silent", AlarmSeverity::page, "Too few seats answer the warden"},
    {"state_unwitnessed", AlarmSeverity::page, "Too few hosts have recorded the warden's state"},
    {"too_many_wardens_replaced", AlarmSeverity::ticket, "More than f seats wait for a new warden's replica"},
    {"warden_key_shared", AlarmSeverity::ticket, "Two seats' wardens have one key"},
    {"warden_lists_differ", AlarmSeverity::ticket, "Two motions that replace wardens do not know of each other"},

    // The ledger
    {"ledger_closed", AlarmSeverity::page_if_many, "A recovered ledger waits for the root to open it"},

    // Clocks
    {"clock_wrong", AlarmSeverity::page, "A machine's clock is far from the wardens'"},
    {"clock_unconfirmed", AlarmSeverity::page, "Too few wardens agree with this one's clock"},
    {"postdated_lease", AlarmSeverity::page, "The warden has signed leases that start in the future"},
    {"ledger_time_ahead", AlarmSeverity::page, "The ledger's time is in the future"},

    // Replicas
    {"replica_faulty", AlarmSeverity::page, "The replica is dead, stuck, unfit or caught lying"},
    {"fork_detected", AlarmSeverity::page, "A disk's state differs from what other seats attest"},
    {"batches_lost", AlarmSeverity::page, "No replica has all of a decided block"},
    {"seats_awaited", AlarmSeverity::page, "A restarted replica waits to hear from other seats"},
    {"votes_lost", AlarmSeverity::page_if_many, "More than f replicas have lost votes"},
    {"witness_down", AlarmSeverity::ticket, "A witness does not serve, or is out of reach"},
    {"disk_damaged", AlarmSeverity::ticket, "Some of the replica's files are damaged"},

    // What the seats observe of each other
    {"disk_slow", AlarmSeverity::ticket, "The seat's syncs are far slower than the others'"},
    {"replica_starved", AlarmSeverity::ticket, "The replica is slow to get to its messages"},
    {"replica_lagging", AlarmSeverity::ticket, "The replica is seconds behind"},
    {"replica_unreached", AlarmSeverity::ticket, "Other seats do not hear the replica"},
    {"link_lossy", AlarmSeverity::ticket, "Packets are lost between replicas"},
    {"member_flooding", AlarmSeverity::ticket, "A member keeps sending more than its quota"},

    // Rebuilds
    {"rebuild_late", AlarmSeverity::page, "A rebuild has outlasted its slack"},
    {"lease_ended", AlarmSeverity::page, "The replica was restarted on its old disk, not rebuilt"},
    {"no_free_host", AlarmSeverity::page, "There is no empty bay for a successor"},
    {"wipe_delayed", AlarmSeverity::ticket, "An old disk is still kept"},

    // Hosts
    {"no_sandbox", AlarmSeverity::page, "A host runs images without a sandbox"},
    {"repeated_crashes", AlarmSeverity::page, "Three of the seat's processes crashed within an hour"},
    {"host_silent", AlarmSeverity::ticket, "An agent does not answer"},
    {"start_failing", AlarmSeverity::ticket, "A host could not start its last process"},
    {"unknown_disk", AlarmSeverity::ticket, "A bay holds files of unknown origin"},
    {"connection_flood", AlarmSeverity::ticket, "An address floods a listener with connections"},
    {"open_network", AlarmSeverity::ticket, "Nothing limits what a host's processes can connect to"},
    {"forbidden_address", AlarmSeverity::ticket, "A process tried an address that its role does not need"},
    {"no_bbr", AlarmSeverity::ticket, "A host's kernel refuses BBR"},
    {"images_behind", AlarmSeverity::ticket, "A host has an older list of images than others"},
    {"images_ignored", AlarmSeverity::ticket, "A host does not use the list of images that it was given"},
    {"too_few_variants", AlarmSeverity::ticket, "A host has fewer than two approved variants"},

    // Fresh hosts
    {"recycling_failed", AlarmSeverity::ticket, "The operators' program has not made a new host that works"},
    {"recycling_late", AlarmSeverity::ticket, "A used host has not been replaced"},

    // History
    {"transfers_refused", AlarmSeverity::page_if_many, "The replica has no room for more unsafe history"},
    {"history_lost", AlarmSeverity::page_if_many, "Some entries are intact in no store"},
    {"vault_down", AlarmSeverity::ticket, "A vault does not serve"},
    {"vault_rebuild_late", AlarmSeverity::ticket, "A vault's lease is about to end, and it has no successor"},
    {"store_full", AlarmSeverity::ticket, "A store has no room"},
    {"store_failing", AlarmSeverity::ticket, "A store cannot be written or read"},
    {"store_incomplete", AlarmSeverity::ticket, "A store lacks sealed segments"},
    {"segment_damaged", AlarmSeverity::ticket, "An object in a store is damaged"},
    {"checkpoint_late", AlarmSeverity::ticket, "A store lacks a checkpoint that was due hours ago"},

    // Doors
    {"door_down", AlarmSeverity::ticket, "A door does not serve"},
    {"door_rebuild_late", AlarmSeverity::ticket, "A door's lease is about to end, and it has no successor"},
    {"doors_hidden", AlarmSeverity::ticket, "No door serves where a new gateway looks"},
};
// clang-format on

// Null for a name that is not in the table, which a faulty warden or another release may send.
constexpr const AlarmKind* find_alarm_kind(std::string_view name) {
  for (const AlarmKind& kind : alarm_kinds) {
    if (kind.name == name) return &kind;
  }
  return nullptr;
}

// A name that is not in the table does not compile.
struct AlarmName {
  // NOLINTNEXTLINE(google-explicit-constructor,hicpp-explicit-conversions)
  consteval AlarmName(const char* name) : text(find_alarm_kind(name)->name) {}

  std::string_view text;
};

struct Alarm {
  Alarm() = default;
  Alarm(AlarmName name, std::string detail) : name(name.text), detail(std::move(detail)) {}

  Bytes encoding() const;
  bool decode_from(codec::Reader& reader) { return reader.read(name) && reader.read(detail); }

  std::string name;
  std::string detail;
};

}  // namespace keelhold
