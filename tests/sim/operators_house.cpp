// What the operators do as a clearing house: limits, stop orders and windows.

#include "fakes/delegations.hpp"
#include "sim/operators.hpp"

namespace keelhold::sim {

void Operators::act_as_house(Duration patience) {
  const u64 choice = random_.below(100);
  const WindowNumber window = random_.percent(60) ? open_window_ : random_.below(open_window_ + 2);
  if (choice < 45) {
    submit(sign({next_serial_ + random_.below(2), draw_clearing_order()}), patience);
  } else if (choice < 65) {
    close_window(window, patience);
  } else if (choice < 77) {
    start_desk(patience, [this, window](OperatorDesk& desk) { show_window(desk, window); });
  } else if (choice < 88 || house_.signed_stops.empty()) {
    start_desk(patience, [this](OperatorDesk& desk) { sign_stop(desk); });
  } else {
    const StopAction old = random_.pick(house_.signed_stops);
    if (doors_ && random_.percent(30))
      doors_->execute(fakes::request_under(stage_.keys, in_force_, stop_command(old)));
    start_desk(patience, [this, old](OperatorDesk& desk) { submit_stop(desk, old); });
  }
  if (doors_ && random_.percent(15)) doors_->execute_kept_closings();
}

// One that may not have been added yet, now and then.
MemberId Operators::draw_member() {
  const MemberId founders = world_.plan.shape.opening.institutions;
  return random_.percent(85) ? static_cast<MemberId>(random_.below(founders)) : founders;
}

ListMember Operators::draw_listing(MemberId member) {
  constexpr std::array<RoutingNumber, 4> numbers{231380104, 121042882, 21000021, 11000015};
  const PublicKey key{static_cast<u8>(1 + random_.below(3))};
  return {member, {numbers.at(member % numbers.size()), "Member", member, key, random_.percent(10)}};
}

NumberedAction Operators::draw_clearing_order() {
  const u64 choice = random_.below(100);
  const MemberId member = draw_member();
  if (world_.plan.shape.opening_version < newest_ledger_version && choice % 4 == 0)
    return RaiseVersion{choice % 8 == 0 ? LedgerVersion{3} : newest_ledger_version};
  if (world_.plan.shape.opening_version >= 3 && choice % 3 == 0) return draw_listing(member);
  if (choice < 40 && suspensions_.contains(member)) return ResumeMember{member, suspensions_[member]};
  if (choice < 5) return ResumeMember{member, no_position};
  if (choice < 50) {
    const auto quota = [this] { return random_.one_of<std::optional<u64>>({std::nullopt, 0, 2, 1000}); };
    LimitChanges changes{{}, quota(), quota(), quota()};
    if (random_.percent(80))
      changes.net_debit_cap.emplace(random_.one_of<std::optional<Amount>>({std::nullopt, 0, 60, 150}));
    return SetLimits{member, changes};
  }
  if (choice < 72) return SettleWindow{settled_windows_ + (random_.percent(80) ? 1 : 2), random_.bytes<16>()};
  if (choice < 84) return DefundAccount{random_.below(4), random_.below(40), random_.bytes<16>()};
  if (choice < 94) return AddMember{random_.percent(80) ? world_.plan.shape.opening.institutions : member};
  if (choice < 97) return SetTime{stage_.now()};
  // The next version would stop every replica.
  return RaiseVersion{random_.one_of<LedgerVersion>({newest_ledger_version, newest_ledger_version + 2})};
}

void Operators::sign_stop(OperatorDesk& desk) {
  StopAction action;
  if (random_.percent(65)) {
    const MemberId member = draw_member();
    const std::optional<MemberReading> reading = desk.member(member).value_or(std::nullopt);
    if (reading) world_.record.members.push_back({desk.read_at(), *reading});
    if (reading && reading->suspension) suspensions_[member] = *reading->suspension;
    action = SuspendMember{member, reading ? reading->resumptions : 0};
  } else {
    const GatewayId gateway = world_.plan.shape.opening.gateways;
    const std::optional<GatewayReport> report = desk.gateway(gateway).value_or(std::nullopt);
    if (report) last_stop_ = report->last_stop;
    action = StopGateway{gateway, report ? report->admissions : 0};
  }
  house_.signed_stops.push_back(action);
  if (!desk.has_timed_out() && random_.percent(60)) submit_stop(desk, action);
}

void Operators::submit_stop(OperatorDesk& desk, StopAction action) {
  const u64 size_before = stage_.journal_size();
  const Delegation under = in_force_;
  const auto result = desk.stop(fakes::request_under(stage_.keys, under, stop_command(action)));
  if (!result) return;
  house_.stops.push_back({action, size_before, *result, under});
  stage_.count(fmt::format("stop orders: {}", to_string(result->disposition)));
  const auto* suspend = std::get_if<SuspendMember>(&action);
  if (suspend != nullptr && result->disposition == Disposition::executed)
    suspensions_[suspend->member] = result->position;
}

void Operators::close_window(WindowNumber window, Duration patience) {
  start_desk(patience, [this, window](OperatorDesk& desk) {
    SeenClosing seen{window, stage_.journal_size()};
    if (const auto result = desk.close_window(window)) {
      seen.result = *result;
      if (result->disposition != Disposition::too_early) open_window_ = std::max(open_window_, window + 1);
    }
    house_.closings.push_back(seen);
  });
}

void Operators::show_window(OperatorDesk& desk, WindowNumber window) {
  const u64 size_before = stage_.journal_size();
  const auto statement = desk.window(window);
  if (!statement && !desk.has_timed_out())
    stage_.fail("a window was not shown: {}", statement.error().message);
  if (!statement) return;
  house_.windows.push_back({window, size_before, desk.read_at(), *statement});
  stage_.count("windows shown");
}

void Operators::start_desk(Duration patience, std::function<void(OperatorDesk&)> command) {
  start([this, patience, command = std::move(command)](Tool& tool) {
    OperatorDesk desk(stage_.cluster(), tool, TestCluster::operator_key(0), patience);
    command(desk);
  });
}

}  // namespace keelhold::sim
