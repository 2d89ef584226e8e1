#pragma once

#include "base/files.hpp"
#include "base/runtime.hpp"
#include "warden/links.hpp"
#include "warden/status.hpp"

namespace keelhold {

// Writes a new warden's state, once: the first incarnation's disk is in its first place (see WardenSettings),
// and nothing has held a lease.
Expected<> format_warden(const WardenSettings& settings, Files& files);

// The same for a warden that `wardens` appoints in another's place. It knows nothing of its seat, but for the
// keys of new hosts, if the last warden's state is in `files`.
Expected<> format_later_warden(const WardenSettings& settings, Term term, const SignedWardenList& wardens,
                               Files& files);

// A seat's warden, without any I/O. Each poll decides, saves what it decided (see StateStore), and only then
// acts, and every action follows from the saved state, so it may be killed at any moment. It does none of
// that, and ignores the doors, while the other wardens do not confirm its clock: see ClockCheck.
class Warden {
 public:
  // Fails on bad settings, and on an unreadable state. If that is missing, damaged or old, the warden does
  // nothing until it has the latest from its agents. Everything passed by reference outlives the warden. A
  // pool without vault hosts keeps no history.
  static Expected<std::unique_ptr<Warden>> open(const Cluster& cluster, WardenSettings settings,
                                                const SigningKey& key, Runtime& runtime, Files& files,
                                                WardenLinks& links);
  ~Warden();

  // From whoever has proved `key` at that host's address.
  void on_agent_report(HostId host, const PublicKey& key, AgentReport report);
  // It changes when the host is replaced.
  PublicKey key_of_host(HostId host) const;
  void on_door_message(const Address& door, const FromDoor& message);
  // From whoever has proved `key`, on a link to or from another seat's warden.
  void on_warden_message(Seat from, const PublicKey& key, const ClockMessage& message);
  // As far as this warden knows.
  std::optional<Seat> other_seat_kept_by(const PublicKey& key) const;
  // By that list, which may be an old one.
  std::optional<Seat> other_seat_once_kept_by(const PublicKey& key, const SignedWardenList& wardens) const;
  PublicKey key_of_warden(Seat seat) const;

  // Takes note of replaced wardens, as it also does from leases. It halts once it knows itself replaced.
  void learn(const SignedWardenList& wardens);
  // False if the list claims to be newer, and is not authentic. It also learns of lists from other wardens.
  bool learn(const SignedAddressList& addresses);
  const SignedAddressList& addresses() const;
  // Shows its agents who it is.
  const SignedWardenList& wardens() const;
  WardenHello hello() const;

  // Brings the seat's rebuild forward. It cannot be forgotten once is_saved().
  void rebuild_now();
  // The operators' word that no disk of this seat has been set back. It goes to the replicas that are waiting
  // now, and is not kept.
  void confirm_disks();
  bool is_saved() const;
  // The answer is the status, once has_answer_for_recycler().
  void on_recycler_report(RecyclerReport report);
  bool has_answer_for_recycler() const;

  // Called after every run of events and finished jobs, and no later than the time that it returns.
  Time poll();

  // As it stands: a break-in that was longer ago than this no longer counts against the seat.
  Window window_of_vulnerability() const;
  WardenStatus status() const;

 private:
  struct Parts;

  explicit Warden(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

// As much as a warden's saved state tells, for when the warden itself does not answer.
Expected<WardenStatus> saved_status(const WardenSettings& settings, Files& files);

}  // namespace keelhold
