#pragma once

// Between a warden and the host agents of its seat, over an ordered stream that may break at any time.
// Every order may be repeated, and every report says all there is to say, so neither side replays anything.

#include "protocol/control_messages.hpp"
#include "protocol/disk_mark.hpp"

namespace keelhold {

// A bay is room on a host for one disk and the one process that runs on it.
using Bay = u16;

// What a warden shows an agent in the handshake.
struct WardenHello {
  // An agent with another genesis file would run what other operators approve, and have it leased in this
  // one.
  Digest cluster{};
  SignedWardenList wardens;
};

// Kills what runs in the bay, then starts an approved image on the disk as it is.
struct Start {
  std::string variant;
  // No lease was ever granted on this disk, so a replica must screen it before it asks for one.
  bool is_unused = false;
};

struct Kill {};

// What a warden knows of the journal on a disk.
enum class DiskJournal : u8 {
  unchecked,  // if the disk has a DiskMark, the agent reports it, and waits for another order
  disputed,   // the disk is set aside, as if it had a fork notice
  continued,  // by the attested journal
};
constexpr DiskJournal highest(DiskJournal /*journal*/) {
  return DiskJournal::continued;
}

// Kills what runs in the bay, then empties the disk.
struct Wipe {
  DiskJournal journal = DiskJournal::unchecked;
};

// An agent ignores an order unless `serial` is above that of the last that it took for the bay.
struct BayOrder {
  Bay bay = 0;
  u64 serial = 0;
  std::variant<Start, Kill, Wipe> action;
};

// For the process that order `serial` started, if it still runs.
struct Relay {
  Bay bay = 0;
  u64 serial = 0;
  ToProcess message;
};

// One state of a warden. Agents keep the latest on their own disks, which shows a warden that its state is an
// old copy, and lets it catch up: see StateStore.
struct WardenRecord {
  static constexpr std::size_t contents_bytes_max = 4 * mib;

  Term term = 0;
  u64 generation = 0;  // counts that warden's states
  Digest state{};
  SignedWardenList wardens;  // from that state or later, for the warden's successor
  Seat seat = 0;
  Signature signature{};  // the warden's, so that no agent can make up a later state
  // What `state` is the digest of. A report has it only in answer to AskState, and if the host had room for
  // it.
  Bytes contents;

  bool operator==(const WardenRecord&) const = default;
};

struct AskState {};

using ToAgent = std::variant<BayOrder, Relay, WardenRecord, AskState, SignedAddressList>;

// What a process has cost, by the kernel's word. Nothing acts on it.
struct Usage {
  Duration processor{};
  u64 resident_bytes = 0;
};

// A warden acts only on the disk's size and free space, and on the list of addresses.
struct HostReport {
  Time clock;
  u64 disk_bytes = 0;  // of the file system that holds the bays
  u64 free_disk_bytes = 0;
  Usage agent;
  std::optional<IpAddress> flooded_from;  // an address that floods the agent with connections
  bool open_network = false;              // its sandboxed processes can reach all that the host can
  bool refused_address = false;  // one of them has lately tried to connect or listen where it may not
  // The list of images that is in force on the host, and whether its store holds another that it cannot
  // adopt.
  u64 image_list_version = 0;
  Digest image_list{};
  bool ignores_images = false;
  bool lacks_bbr = false;  // see check_congestion_control(); loopback loses nothing, so never there
  Release release;         // the agent's, and so its witness's
  Since<5, u64> address_list;  // the number of the one that its processes' connections are held to
};

// Decides the order of a program's functions and data. Whoever has it and the approved image can make the
// same bytes, so it goes to operators, and never to a peer.
using LayoutSeed = std::array<u8, 16>;

struct ProcessReport {
  Digest image{};
  u32 pid = 0;                   // as seen from outside the sandbox
  std::optional<PublicKey> key;  // once it is born
  bool granted = false;
  bool draining = false;
  Duration silent_for{};  // since its last message, or its start
  // Its own latest word.
  std::optional<ReplicaReport> replica;
  std::optional<VaultReport> vault;
  std::optional<DoorReport> door;
  Usage usage;
  LayoutSeed layout{};
  std::optional<Release> release;  // its own word, once it is born
};

struct BayReport {
  Bay bay = 0;
  u64 serial = 0;     // of the last order taken; 0 if none since the agent started
  bool busy = false;  // still carrying that order out
  bool empty = true;
  std::optional<ProcessReport> process;
  std::string trouble;   // why the last process ended, or the last order failed
  bool crashed = false;  // the process that this order started has ended early, and the agent did not kill it
  bool forked = false;   // the disk has a fork notice, so nothing is started on it
  std::optional<DiskMark> unproven;  // a wipe waits for the warden to check this
};

enum class StoreContents : u8 {
  none,  // the host has no store that a vault could use
  empty,
  partial,
  filled,  // it has once held the whole journal, which may have grown since
};
constexpr StoreContents highest(StoreContents /*contents*/) {
  return StoreContents::filled;
}

// A vault host's own word on its store, whether or not a vault runs there.
struct StoreReport {
  StoreContents contents = StoreContents::none;
  std::string trouble;             // why it is refused, or cannot be read or written
  bool has_files_in_bays = false;  // which no vault wrote, so they are never wiped
  // An operator has given up what no seat could supply when the store's segments ended there.
  std::optional<SegmentNumber> accepted_below;
};

// Sent on a beat, and at once when anything but a process's routine report changes.
struct AgentReport {
  std::vector<std::string> variants;  // those that the operators approve, and this seat may run
  bool sandboxed = false;
  std::vector<BayReport> bays;  // leaves out empty bays that have had no order
  HostReport host;
  WardenRecord record;    // the one that is on the host's disk
  WitnessReport witness;  // a door host has no witness
  // The host keeps a disk that had a fork notice, until an operator takes it away.
  bool has_set_aside = false;
  StoreReport store;
};

}  // namespace keelhold
