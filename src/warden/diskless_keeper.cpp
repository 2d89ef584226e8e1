#include "warden/diskless_keeper.hpp"

namespace keelhold {
namespace {

// For a process to serve while the cluster does, before it is given up.
constexpr Duration serve_timeout = 15s;

}  // namespace

std::optional<DisklessKeeper::Failure> DisklessKeeper::drop_failed(std::string_view name,
                                                                   const std::vector<Disk*>& processes,
                                                                   bool newest_serves, Health& health) {
  const Time now = runtime_.now();
  if (!watch_.can_commit() || newest_serves) health.served = now;
  health.served = std::min(health.served, now);
  health.started = std::min(health.started, now);
  std::optional<Failure> failure;
  bool has_predecessor = false;
  for (Disk* process : processes) {
    const bool is_newest = process == processes.back();
    const auto fault = fault_of(*process, has_predecessor, is_newest && now > health.served + serve_timeout);
    has_predecessor = has_predecessor || !fault;
    if (!fault) continue;
    runtime_.warn("giving up on incarnation {} of {}: {}", process->incarnation, name, *fault);
    if (is_newest) {
      health.failures = health.served < process->created + Pool::stable_run ? health.failures + 1 : 0;
      health.trouble = *fault;
      health.served = now;
      failure = Failure{process->place.host, pool_.condition(*process) == Condition::running};
    }
    pool_.wipe(*process);
  }
  return failure;
}

std::optional<std::string> DisklessKeeper::fault_of(const Disk& process, bool is_successor,
                                                    bool is_overdue) const {
  const Condition condition = pool_.condition(process);
  if (is_lost(condition)) return pool_.trouble(process);
  // One on a silent host may well be serving, so it is kept until another does: see is_due().
  if (condition == Condition::unreachable)
    return is_successor || pool_.lease_has_ended(process) ? std::optional(pool_.trouble(process))
                                                          : std::nullopt;
  if (is_overdue) return "it does not serve";
  return std::nullopt;
}

bool DisklessKeeper::may_retry(const Health& health) const {
  return health.failures == 0 || runtime_.now() >= health.started + retry_delay(health.failures - 1);
}

bool DisklessKeeper::is_due(const Disk& process, Time turn) const {
  if (pool_.condition(process) == Condition::unreachable) return true;
  // The lease ends before the turn only if the schedule has changed since it was signed.
  return process.grant &&
         runtime_.now() >= std::min(turn, process.grant->lease.terms.expires - schedule_.slack() / 2);
}

bool DisklessKeeper::awaits_silent_host(const Disk& process, Time turn, Place next) const {
  const Time now = runtime_.now();
  const Duration max_wait = schedule_.slack() / 2;
  if (next.host != process.place.host || !process.grant || now < turn ||
      now >= std::min(turn + max_wait, process.grant->lease.terms.expires - max_wait))
    return false;
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    if (settings_.hosts[host].role == settings_.hosts[next.host].role &&
        pool_.fell_silent_within(host, max_wait))
      return true;
  }
  return false;
}

void DisklessKeeper::start_successor(std::string_view name, Disk& successor,
                                     const std::string& predecessors_variant, Incarnation& last,
                                     Health& health) {
  const HostId host = successor.place.host;
  const std::string shunned = predecessors_variant.empty() ? health.last_variant : predecessors_variant;
  health.last_variant =
      pool_.variant_after(host, health.failures > 0 ? health.last_variant : shunned, shunned);
  health.started = health.served = runtime_.now();
  successor.incarnation = last = std::max(last, start_of_term(state_.term)) + 1;
  pool_.start(successor, health.last_variant);
  runtime_.info("starting incarnation {} of {}: {} on {}", last, name, health.last_variant,
                settings_.hosts[host].name);
}

std::optional<std::string> DisklessKeeper::lateness(const Disk& oldest, std::size_t count) const {
  if (!oldest.grant || runtime_.now() <= oldest.grant->lease.terms.expires - schedule_.slack() / 4)
    return std::nullopt;
  return count > 1 ? "its successor does not serve" : "it has no successor";
}

}  // namespace keelhold
