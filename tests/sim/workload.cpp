#include "sim/workload.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration trickle_gap = 2s;
constexpr u64 busy_accounts = 6;
constexpr u32 whole_statement = 100'000;

}  // namespace

Workload::Workload(World& world) : world_(world), random_(world.stage.random()) {
  for (const auto& member : world.members) act_later(*member);
}

void Workload::finish() {
  finished_ = true;
  const Opening& opening = world_.plan.shape.opening;
  for (const auto& member : world_.members) {
    member->pay(std::array{draw_payment(*member)});
    member->read(draw_account(member->id() % opening.institutions), whole_statement);
    ask_again(*member);
  }
}

void Workload::act_later(Member& member) {
  const Duration gap = eased_ ? trickle_gap : world_.plan.request_gap;
  world_.stage.scheduler.after(random_.between(0us, 2 * gap), [this, &member] {
    if (finished_) return;
    for (u64 left = random_.between(1, world_.plan.burst); left > 0; --left) {
      world_.stage.scheduler.after(random_.between(0us, 2 * world_.plan.weather.longest_delay),
                                   [this, &member] {
                                     if (!finished_) act(member);
                                   });
    }
    act_later(member);
  });
}

void Workload::act(Member& member) {
  if (member.runtime() == nullptr || member.runtime()->paused()) return;
  const u64 choice = random_.below(100);
  if (choice < 60 && member.transfers().size() < world_.plan.most_transfers_per_gateway) {
    std::vector<Payment> payments(random_.percent(90) ? 1 : random_.between(2, 20));
    for (Payment& payment : payments) payment = draw_payment(member);
    member.pay(payments, random_.one_of<Duration>({100ms, 1h}));
  } else if (choice < 90) {
    member.read(draw_account(member.id() % world_.plan.shape.opening.institutions),
                random_.one_of<u32>({0, 0, 0, 1, 5, 40}));
  } else {
    ask_again(member);
  }
}

void Workload::ask_again(Member& member) {
  // The newest may be on disk while the gateway has yet to hear so.
  const auto& all = member.transfers();
  if (all.empty() || member.is_saving()) return;
  Transfer transfer = random_.pick(all);
  if (random_.percent(20)) return member.look_up(transfer.id);
  if (random_.percent(25)) ++transfer.amount;
  member.ask_again(transfer);
}

Payment Workload::draw_payment(const Member& member) {
  const Opening& opening = world_.plan.shape.opening;
  return {draw_account(member.id() % opening.institutions), draw_account({}), random_.below(opening.balance),
          random_.bytes<16>()};
}

AccountId Workload::draw_account(std::optional<InstitutionId> owner) {
  const Opening& opening = world_.plan.shape.opening;
  if (random_.percent(10)) return random_.below(opening.accounts + 1);
  const AccountId account = random_.below(std::min(opening.accounts, busy_accounts));
  return owner ? account - account % opening.institutions + *owner : account;
}

}  // namespace keelhold::sim
