#include "sim/workload.hpp"

#include <ranges>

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
    member->follow_feed(PageQuery::max_entries);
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
  if (choice < 60 && member.operations() < world_.plan.most_transfers_per_gateway) {
    member.call(draw_call(member), random_.one_of<Duration>({100ms, 1h}));
  } else if (choice < 90) {
    member.read(draw_account(member.id() % world_.plan.shape.opening.institutions),
                random_.one_of<u32>({0, 0, 0, 1, 5, 40}));
  } else {
    ask_again(member);
  }
  if (world_.plan.has_operators && random_.percent(10)) member.read_own_limits();
  if (random_.percent(8))
    member.follow_feed(random_.one_of<u16>({20, 100, 1000}), random_.one_of<Duration>({0s, 0s, 50ms, 500ms}));
}

void Workload::ask_again(Member& member) {
  if (member.answered_calls().empty()) return;
  if (random_.percent(20)) return member.look_up(random_.between(1, member.operations() + 1));
  KeyedCall call = random_.pick(member.answered_calls());
  if (random_.percent(25)) {
    auto* transfer = std::get_if<MakeTransfer>(&random_.pick(call.contents.operations));
    if (transfer != nullptr) ++transfer->amount;
    if (transfer == nullptr) call.contents = draw_call(member);
  }
  member.ask_again(call);
}

CallContents Workload::draw_call(const Member& member) {
  CallContents call{.atomic = world_.plan.has_every_operation && random_.percent(10)};
  for (u64 count = random_.percent(call.atomic ? 30 : 90) ? 1 : random_.between(2, call.atomic ? 3 : 20);
       count > 0; --count)
    call.operations.push_back(draw_operation(member, call.atomic));
  return call;
}

CallOperation Workload::draw_operation(const Member& member, bool is_atomic) {
  Payment payment = draw_payment(member);
  if (!world_.plan.has_every_operation) return payment;
  if (auto routed = is_atomic ? std::nullopt : draw_routed(member, payment)) return std::move(*routed);
  if (random_.percent(20)) {
    payment.details = {static_cast<MemberId>(random_.below(2)), std::string(random_.below(36), 'e'),
                       std::string(random_.below(141), 'r')};
  }
  const u64 choice = random_.below(is_atomic ? 60 : 100);
  if (choice < 40) return payment;
  if (choice < 60) return PlaceHold{payment, random_.one_of<u32>({0, 1, 5, 5, 30})};
  const auto part = random_.one_of<std::optional<Amount>>({std::nullopt, payment.amount / 4});
  if (choice < 72) return CaptureHold{draw_event(EntryType::hold).position, part};
  if (choice < 79) return VoidHold{draw_event(EntryType::hold).position};
  if (choice < 90) {
    const auto [position, view] = draw_event(EntryType::transfer);
    const EntryHead& paid = view.head;
    return ReturnPayment{paid.credit,
                         paid.debit,
                         part.value_or(paid.amount),
                         {},
                         {position, paid.amount, paid.time, {'A', 'C', '0', '4'}}};
  }
  if (choice < 92) return OpenOwnAccounts{static_cast<u32>(random_.below(3))};
  if (choice < 98)
    return SetAccountState{payment.debit,
                           static_cast<AccountState>(random_.percent(70) ? 0 : random_.below(4))};
  return CancelKey{};
}

std::optional<CallOperation> Workload::draw_routed(const Member& member, const Payment& payment) {
  for (const SeenEvents& seen : std::span(world_.record.events).subspan(pages_scanned_)) {
    for (const PageEntry& event : seen.entries) {
      if (event.view.head.type != static_cast<u8>(EntryType::listing)) continue;
      const auto [listed, listing] = std::get<tail::Listed>(decode_view(event.view).value().tail);
      listings_[listed] = listing;
    }
  }
  pages_scanned_ = world_.record.events.size();
  const MemberId own = member.id() % world_.plan.shape.opening.institutions;
  if (!listings_.contains(own) || random_.percent(60)) return std::nullopt;

  world_.stage.count("payments by routing number, and answers");
  const u64 choice = random_.below(100);
  if (choice < 30) return AcceptOffer{draw_event(EntryType::hold).position, payment.debit};
  if (choice < 40) return RejectOffer{draw_event(EntryType::hold).position, {'A', 'C', '0', '1'}};
  const Listing& payee = std::next(listings_.begin(), static_cast<std::ptrdiff_t>(random_.below(listings_.size())))->second;
  Envelope envelope = encode(listings_.at(own).envelope_key);
  append_encoded(envelope, payee.envelope_key);
  envelope.resize(random_.between(envelope.size(), limits::envelope_bytes), 1);
  return MakePayment{payment.debit, payment.amount, payment.reference, payee.routing, random_.one_of<u32>({0, 1, 5, 30}), "", "", envelope};
}

PageEntry Workload::draw_event(EntryType type) {
  for (const SeenEvents& seen : std::views::reverse(world_.record.events)) {
    for (const PageEntry& event : std::views::reverse(seen.entries)) {
      const EntryHead& head = event.view.head;
      if (head.type == static_cast<u8>(type) && head.verdict == 0 && random_.percent(50)) return event;
    }
  }
  return {};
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
