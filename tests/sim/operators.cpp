#include "sim/operators.hpp"

#include "audit/door_source.hpp"
#include "fakes/delegations.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration longest_gap = 1500ms;
constexpr Duration last_patience = 80s;
constexpr std::size_t tools_at_once = 5;
// Balances are compared only in small ledgers, to keep a seed cheap.
constexpr u64 most_accounts_read = 100;

}  // namespace

void Operators::begin() {
  std::set<Seat> seats;
  while (seats.size() < stage_.cluster().f())
    seats.insert(static_cast<Seat>(random_.below(stage_.cluster().seats())));
  doors_.emplace(stage_, std::move(seats), HostileDoors::draw_tactics(random_));
  // In a siege the attacker already has f seats, and rebuilds must stay on time.
  if (world_.plan.is_siege) doors_->spare_wardens();
  acting_ = true;
  // Members make most of their calls early, so a cap that came later would seldom decline one.
  if (random_.percent(50)) submit(sign({1, SetLimits{draw_member(), {std::optional<Amount>(40)}}}), 5s);
  // So would a listing.
  for (MemberId member = 0; member < 3 && world_.plan.has_every_operation && world_.plan.shape.opening_version >= 3; ++member) {
    stage_.scheduler.after(member * 500ms, [this, member] { submit(sign({next_serial_, draw_listing(member % 2)}), 5s); });
  }
  act_later();
}

void Operators::let_root_delegate() {
  if (acting_ && world_.plan.shape.opening_version >= 3 && roots_random_.percent(40)) delegate_later();
}

// Some numbers are skipped, and a door may keep a delegation back. The key that all tools use stays as the
// clerk's.
void Operators::delegate_later() {
  stage_.scheduler.after(roots_random_.between(0us, 4 * longest_gap), [this] {
    if (!acting_) return;
    last_delegation_ += roots_random_.between(1, 2);
    const DelegationRequest request =
        fakes::request_for(stage_.cluster(), record_.signed_delegations.emplace_back(fakes::delegation(
                                                 last_delegation_, TestCluster::operator_key(0))));
    start_desk(5s, [this, request](OperatorDesk& desk) {
      const auto result = desk.delegate(request);
      if (!result) return;
      const Delegation shown = desk.delegation().value_or(Delegation{});
      if (shown.number < request.command.number)
        stage_.fail("a delegation was held off: {}", to_string(result->disposition));
      if (shown.number > in_force_.number) in_force_ = shown;
      stage_.count("delegations");
    });
    delegate_later();
  });
}

void Operators::calm() {
  acting_ = false;
  if (doors_) doors_->spare_wardens();
}

void Operators::finish() {
  if (!doors_) return;
  tools_.clear();
  const auto must_succeed = [this](std::string_view what) {
    const bool has_ended = stage_.run_until([this] { return are_idle(); }, 2 * last_patience);
    if (!has_ended || tools_.back().has_timed_out())
      stage_.fail("no progress: {} is unanswered{}", what, world_.describe_seats());
  };
  submit(sign(draw_order()), last_patience);
  must_succeed("an operators' order");
  audit(last_patience);
  must_succeed("an audit");
  tools_.clear();
}

void Operators::act_later() {
  stage_.scheduler.after(random_.between(0us, longest_gap), [this] {
    if (!acting_) return;
    act();
    act_as_house(random_.one_of<Duration>({100ms, 5s, 5s}));
    act_later();
  });
}

void Operators::act() {
  tools_.remove_if([](const Tool& tool) { return tool.has_ended(); });
  // Somebody loses patience, and kills the command.
  while (tools_.size() >= tools_at_once) tools_.pop_front();
  const auto patience = random_.one_of<Duration>({100ms, 5s, 5s});
  const u64 choice = random_.below(100);
  if (choice < 15) {
    audit(patience, world_.plan.shape.opening.accounts <= most_accounts_read && random_.percent(50));
  } else if (choice < 45 && !record_.signed_orders.empty()) {
    const SignedOrder& old = random_.pick(record_.signed_orders);
    const Request request = fakes::request_under(stage_.keys, old.under, old.order.command());
    // The desk would not send it.
    if (old.under != in_force_) doors_->execute(request);
    submit(request, patience);
  } else {
    const Request request = sign(draw_order());
    if (random_.percent(30)) doors_->execute(request);
    submit(request, patience);
    if (random_.percent(20)) submit(sign(draw_order()), patience);
  }
}

// Few enough different actions that equal ones meet under one serial. The members' gateways are left alone.
NumberedMotion Operators::draw_order() {
  const Opening& opening = world_.plan.shape.opening;
  const u64 serial = random_.percent(75) ? next_serial_ : random_.between(1, next_serial_ + 1);
  const auto gateway = static_cast<GatewayId>(opening.gateways + (random_.percent(85) ? 0 : 1));
  if (random_.percent(15)) return {serial, draw_clearing_order()};
  switch (random_.below(6)) {
    case 0:
      return {serial, OpenAccounts{1, static_cast<u32>(random_.below(3)), random_.bytes<16>()}};
    case 1:
      return {serial, FundAccount{random_.one_of<u64>({0, 1, opening.accounts}), 50, random_.bytes<16>()}};
    case 2:
    case 3:
      return {serial,
              admission_after(last_stop_, {gateway, 0, test_key("admitted", random_.below(2)).public_key()})};
    default:
      return {serial, RevokeGateway{gateway}};
  }
}

Request Operators::sign(const NumberedMotion& order) {
  const Delegation under = is_for_root(order.action) ? Delegation{} : in_force_;
  record_.signed_orders.push_back({order, stage_.journal_size(), under});
  world_.record.signed_serials.insert(order.serial);
  return fakes::request_under(stage_.keys, under, order.command());
}

void Operators::submit(const Request& request, Duration patience) {
  start([=, this](Tool& tool) {
    const u64 size_before = stage_.journal_size();
    const NumberedCommand& command = *numbered_in(request);
    OperatorDesk desk(stage_.cluster(), tool, TestCluster::operator_key(0), patience);
    const OrderOutcome outcome = desk.execute(request);
    record_.orders.push_back({{command.serial, decode<NumberedAction>(command.action).value()},
                              size_before,
                              stage_.journal_size(),
                              outcome,
                              delegation_of(request)});
    if (const Delegation shown = desk.delegation().value_or(Delegation{}); shown.number > in_force_.number)
      in_force_ = shown;
    if (const auto* unknown = std::get_if<order_outcome::Unknown>(&outcome)) {
      if (!tool.has_timed_out()) stage_.fail("an order was given up for no reason: {}", unknown->trouble);
    } else if (const auto* early = std::get_if<order_outcome::NotDue>(&outcome)) {
      next_serial_ = std::max(next_serial_, early->next_serial);
    } else if (std::holds_alternative<order_outcome::Refused>(outcome)) {
      stage_.count("orders of dismissed officers");
    } else {
      next_serial_ = std::max(next_serial_, command.serial + 1);
      const auto* executed = std::get_if<order_outcome::Executed>(&outcome);
      const auto* settle = std::get_if<SettleWindow>(&record_.orders.back().order.action);
      if (settle != nullptr && executed != nullptr && executed->result.verdict == Verdict::ok)
        settled_windows_ = std::max(settled_windows_, settle->window);
      stage_.count(executed == nullptr   ? "orders whose serial was taken"
                   : executed->undone_by ? "orders found undone"
                                         : "orders executed");
    }
  });
}

void Operators::audit(Duration patience, bool reads_balances) {
  start([=, this](Tool& tool) {
    std::vector<KeySeed> seeds;
    for (GatewayId gateway = 0; reads_balances && gateway < world_.plan.shape.opening.gateways; ++gateway)
      seeds.push_back(TestCluster::gateway_key(gateway).seed());
    SeenAudit seen{stage_.journal_size()};
    DoorSource source(stage_.cluster(), tool, TestCluster::operator_key(0), std::move(seeds), patience);
    const auto report = keelhold::audit(stage_.cluster(), source,
                                        [&](Position /*position*/, const Entry& entry, ByteView /*bytes*/) {
                                          seen.entries.push_back(entry);
                                        });
    if (report) {
      record_.audits.push_back(std::move(seen));
      stage_.count("clean audits");
    } else if (!tool.has_timed_out()) {
      stage_.fail("an audit found fault: {}", report.error().message);
    }
  });
}

bool Operators::are_idle() const {
  return std::ranges::all_of(tools_, &Tool::has_ended);
}

void Operators::start(std::function<void(Tool&)> command) {
  tools_.emplace_back(stage_, stage_.draw_skew(world_.plan.skew), std::move(command));
}

}  // namespace keelhold::sim
