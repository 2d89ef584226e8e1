#include "sim/gateway_faults.hpp"

namespace keelhold::sim {
namespace {

// Fewer than a member sends, since they all take room in the vaults.
constexpr u64 max_keys = 60;
// A key that is dated this far ahead becomes payable well before the run must have healed.
constexpr Duration max_postdating = max_key_lead + 15s;

}  // namespace

GatewayFaults::GatewayFaults(World& world)
    : world_(world),
      stage_(world.stage),
      random_(world.stage.random()),
      book_(static_cast<BookId>(world.members.size())) {
  if (!world.plan.has_careless_member) return;
  has_healed_ = false;
  for (Machine& machine : machines_) start(machine);
  act_later();
}

GatewayFaults::~GatewayFaults() {
  for (Machine& machine : machines_) machine.process.reset();
}

void GatewayFaults::act_later() {
  // Now and then at once, while the last command is still under way.
  const auto longest = random_.one_of<Duration>({4 * world_.plan.weather.longest_delay, 200ms});
  stage_.scheduler.after(random_.between(0us, longest), [this] {
    if (stage_.now() >= world_.storm_ends) return heal();
    Machine& machine = random_.pick(machines_);
    if (!machine.process) {
      start(machine);
    } else if (random_.percent(20)) {
      strike(machine);
    } else if (calls_.empty() || (calls_.size() < max_keys && random_.percent(45))) {
      add_key();
      for (u64 copies = random_.one_of({1, 1, 2, 3}); copies > 0; --copies) attempt(calls_.back());
    } else {
      const u64 age = random_.below(std::min<u64>(calls_.size(), random_.one_of<u64>({1, 4, max_keys})));
      KeyedCall call = calls_[calls_.size() - 1 - age];
      if (random_.percent(20))
        call.contents = random_.one_of({draw_contents(1), draw_contents(2), {{CancelKey{}}}});
      attempt(call);
    }
    act_later();
  });
}

void GatewayFaults::add_key() {
  const auto lead = random_.one_of<Duration>(
      {0s, 0s, -1h, random_.between(0s, max_key_lead), random_.between(max_key_lead - 5s, max_postdating)});
  calls_.push_back({random_.percent(50) ? fmt::format("invoice-{}", calls_.size())
                                        : dated_key(stage_.now() + lead, {random_.next(), random_.next()}),
                    draw_contents(1)});
}

CallContents GatewayFaults::draw_contents(Amount amount) {
  const AccountId own = book_ % world_.plan.shape.opening.institutions;
  CallContents contents{.atomic = random_.percent(20)};
  for (u64 count = random_.one_of({1, 1, 1, 3}); count > 0; --count)
    contents.operations.emplace_back(MakeTransfer{own, own + 1, random_.percent(85) ? amount : 0});
  return contents;
}

void GatewayFaults::attempt(const KeyedCall& call) {
  const Machine& machine = random_.pick(machines_);
  if (!machine.process || machine.process->runtime().paused()) return;
  const auto timeout = random_.one_of<Duration>({world_.plan.weather.longest_delay, 100ms, 2s, 1h});
  machine.process->attempt(call, timeout, [this, call](const PayAnswer& answer) {
    if (answer.is_replay) stage_.count("keys answered from the journal");
    if (answer.status == PayStatus::other_contents) stage_.count("keys refused for other contents");
    if (answer.status == PayStatus::discarded) stage_.count("keys found cancelled");
    if (answer.status == PayStatus::dated_ahead) stage_.count("keys refused for their dates");
    if (!is_final(answer.status) && random_.percent(70))
      stage_.scheduler.after(random_.between(0ms, 50ms), [this, call] { attempt(call); });
  });
}

void GatewayFaults::strike(Machine& machine) {
  const auto note = [&](std::string_view what) {
    stage_.note("machine {} of book {}: {}", &machine - machines_.data(), book_, what);
    stage_.count(what);
  };
  backups_.emplace_back().copy_from(machine.disk);
  const u64 choice = random_.below(100);
  if (choice < 15) {
    note("gateways cut off");
    return cut_off(machine);
  }
  if (choice < 25) {
    // It wakes with an old cache and old waiting calls, as a machine does that is restored with its memory.
    note("gateways paused");
    return machine.process->runtime().pause_for(random_.between(10ms, 3s));
  }
  if (random_.percent(70)) {
    note("gateways killed");
    machine.process.reset();
    if (random_.percent(30)) machine.disk.cut_power(random_);
  }
  if (choice < 50) {
    note("key caches restored or copied");
    machine.disk.copy_from(random_.pick(backups_));
  } else if (choice < 65) {
    note("key caches emptied");
    machine.disk.wipe();
  } else if (choice < 85) {
    note("key caches damaged");
    damage(machine.disk);
  }
  if (!machine.process && random_.percent(85)) start(machine);
}

void GatewayFaults::damage(MemoryFiles& disk) {
  for (const std::string& name : disk.names()) {
    const u64 size = disk.peek(name)->size();
    if (size == 0) continue;
    if (random_.percent(20)) disk.spoil_sector(name, random_.below(size));
    for (u64 bits = random_.one_of({0, 1, 1, 20}); bits > 0; --bits)
      disk.flip_bit(name, random_.below(8 * size));
  }
}

void GatewayFaults::cut_off(const Machine& machine) {
  // If it can still send, its commands execute and it hears nothing of that.
  const u64 cut =
      stage_.add_cut([site = site_of(machine), can_send = random_.percent(50)](Site from, Site to) {
        return to == site || (from == site && !can_send);
      });
  stage_.scheduler.after(random_.between(10ms, 3s), [this, cut] { stage_.remove_cut(cut); });
}

void GatewayFaults::start(Machine& machine) {
  // The last machine signs as another gateway of the same member.
  const u32 members = world_.plan.shape.opening.institutions;
  const GatewayId signer = &machine == &machines_.back() ? book_ % members : book_;
  const PayerOptions payer{
      .book = book_,
      .reach = random_.percent(80) ? key_retention : Duration(1s),
      .files = {random_.one_of<std::size_t>({1, 3, 8}), random_.one_of<Duration>({200ms, 1min})}};
  // Some share a directory, and some have none.
  auto* files =
      random_.percent(85) ? &machine.disk : random_.one_of<MemoryFiles*>({&machines_[0].disk, nullptr});
  machine.process = std::make_unique<GatewayProcess>(
      stage_, world_.record,
      GatewayProcess::Setting{signer, site_of(machine), stage_.draw_skew(world_.plan.skew), payer, files});
}

void GatewayFaults::heal() {
  add_key();
  answers_missing_ = machines_.size() * calls_.size();
  for (Machine& machine : machines_) {
    if (!machine.process) start(machine);
    for (const KeyedCall& call : calls_) insist(machine, call);
  }
}

void GatewayFaults::insist(Machine& machine, const KeyedCall& call) {
  machine.process->runtime().post(1s, [this, &machine, &call] {
    machine.process->attempt(call, 1h, [this, &machine, &call](const PayAnswer& answer) {
      if (!is_final(answer.status)) return insist(machine, call);
      has_healed_ = --answers_missing_ == 0;
    });
  });
}

Site GatewayFaults::site_of(const Machine& machine) const {
  return gateway_site(book_) + static_cast<Site>(&machine - machines_.data());
}

}  // namespace keelhold::sim
