#include "ledger/random_commands.hpp"

namespace keelhold::fakes {
namespace {

template <class T>
const T& recent(Random& random, const std::vector<T>& all) {
  return all[all.size() - 1 - random.below(std::min<u64>(all.size(), 8))];
}

}  // namespace

void RandomCommands::step() {
  if (root_.per_mille(5)) delegate();
  const u64 draw = random_.below(1000);
  if (draw < 680 || commands_.empty()) {
    send_calls();
  } else if (draw < 730) {
    test_.run(recent(random_, commands_));
  } else if (draw < 830) {
    begin_block();
  } else if (draw < 970) {
    test_.numbered(numbered_action());
  } else if (draw < 980) {
    test_.stop(stop_action());
  } else if (draw < 999) {
    test_.clerk(
        random_.one_of<ClerkAction>({CloseWindow{test_.state().open_window()}, CloseWindow{window()},
                                     ShowWindow{window()}, ShowMember{member()}, ShowGateway{gateway()}}));
  } else if (recovers) {
    test_.run(Recovery{test_.time()});
  }
}

void RandomCommands::unruly_step() {
  const auto signer = static_cast<GatewayId>(random_.below(3));
  const MemberId member = test_.state().members()[test_.state().books()[signer].member].id;
  const auto quota = [&] { return random_.one_of<std::optional<u64>>({std::nullopt, 0, 1, 2, 100}); };
  const u64 draw = random_.below(100);
  if (draw < 65) {
    // Few originals, whose rows lapse within seconds.
    const Time claimed = test_.time() - limits::return_period + random_.between(-1s, 5s);
    const ReturnDetails claim{random_.below(6), random_.between(1, 200), claimed, {'A', 'C', '0', '4'}};
    test_.call(signer, ReturnPayment{account_of(member), account(), random_.between(1, 9), {}, claim});
  } else if (draw < 80) {
    test_.numbered(SetLimits{member, {std::nullopt, quota(), quota(), quota()}});
  } else if (draw < 95) {
    test_.block(random_.one_of<Duration>({1s, 3s, 6s, -2s, -8s}));
  } else {
    test_.numbered(SetTime{});
  }
}

// And those whom it has dismissed try once more.
void RandomCommands::delegate() {
  const Delegation before = test_.state().delegation();
  Delegation next = delegation_numbered(static_cast<u8>(before.number + root_.below(3)));
  next.threshold = static_cast<u16>(root_.below(4));
  if (test_.give(next).disposition != Disposition::executed) return;
  const u64 size = test_.journal().size();
  const NumberedCommand theft = numbered_command(test_.state().counters().next_serial, FundAccount{0, 1});
  test_.give(before.number > 0 ? LedgerInput(DelegatedCommand{before, theft}) : theft);
  KEELHOLD_ASSERT(test_.journal().size() == size);
}

void RandomCommands::send_calls() {
  const GatewayId signer = gateway();
  CommandBody body;
  for (u64 count = random_.one_of({0, 1, 1, 1, 3}); count > 0; --count) body.calls.push_back(call(signer));
  while (body.operation_count() == 0 || random_.percent(20)) body.reads.push_back(read());
  GatewayCommand& command = commands_.emplace_back(test_.command_of(signer, body));
  if (random_.percent(1)) ++command.version;
  if (random_.percent(1)) command.body.pop_back();
  if (random_.percent(95)) test_.run(command);
}

void RandomCommands::begin_block() {
  test_.block(random_.percent(3) ? random_.one_of<Duration>({-480h, -1s, 240h, 744h})
                                 : random_.between(0s, 500ms));
}

Call RandomCommands::call(GatewayId signer) {
  if (!calls_.empty() && random_.percent(15)) return recent(random_, calls_);
  const auto admitted = test_.state().gateway(signer);
  const bool is_atomic = random_.percent(20);
  std::vector<CallOperation> operations(random_.percent(is_atomic ? 20 : 70) ? 1 : random_.between(2, 4));
  for (CallOperation& one : operations) one = operation(admitted ? admitted->institution : 0, is_atomic);
  Call& made = calls_.emplace_back(test_.call_of(random_.percent(85) ? signer : gateway(), operations));
  made.atomic = is_atomic;
  return made;
}

CallOperation RandomCommands::operation(MemberId member, bool is_atomic) {
  if (draws_later(is_atomic ? 1 : 35)) return later_operation(member);
  const u64 draw = random_.below(is_atomic ? 55 : 100);
  if (draw < 35) return transfer(member);
  if (draw < 55) return PlaceHold{transfer(member), random_.one_of<u32>({0, 1, 2, 5, 5, 60, 2'592'000})};
  if (draw < 68) return CaptureHold{hold(), random_.percent(50) ? std::optional(amount()) : std::nullopt};
  if (draw < 74) return VoidHold{hold()};
  if (draw < 88) return payment_back(member);
  if (draw < 89) return OpenOwnAccounts{static_cast<u32>(random_.below(3))};
  if (draw < 98) {
    return SetAccountState{account_of(member),
                           static_cast<AccountState>(random_.percent(70) ? 0 : random_.below(4))};
  }
  return CancelKey{};
}

MakeTransfer RandomCommands::transfer(MemberId payer) {
  MakeTransfer made{account_of(payer), account(), amount(), random_.bytes<16>()};
  if (random_.percent(10)) made.details.credit_member = member();
  if (random_.percent(10)) made.details.end_to_end_id.assign(random_.below(36), 'e');
  if (random_.percent(10)) made.details.remittance.assign(random_.below(141), random_.one_of({'r', '\0'}));
  return made;
}

// Only the amount is a lie. It is the same for each return of one original.
ReturnPayment RandomCommands::payment_back(MemberId member) {
  const u64 size = test_.journal().size();
  const u64 index = random_.below(size + 2) / 64 * 64;
  const Position original = test_.state().positions().number_of(index);
  const Time time = index < size ? test_.entry(original).time : test_.time();
  return {account_of(member), account(), amount(), {}, {original, 100, time, {'A', 'C', '0', '4'}}};
}

LedgerRead RandomCommands::read() {
  if (draws_later(30)) {
    return random_.one_of<LedgerRead>({ReadRights{}, ReadListing{ReadListing::By::member, member()},
                                       ReadListing{ReadListing::By::place, member()},
                                       ReadListing{ReadListing::By::routing, routing_of(member())}});
  }
  return random_.one_of<LedgerRead>(
      {ReadBalance{account()}, ReadMember{}, ReadBook{gateway()}, ReadWindow{window()}});
}

NumberedAction RandomCommands::numbered_action() {
  if (draws_later(30)) return later_action();
  const MemberId target = member();
  const MemberRow* row = test_.state().find_member(target);
  const auto quota = [&] { return random_.one_of<std::optional<u64>>({std::nullopt, 1, 3, 100, 100}); };
  const auto cap = random_.one_of<std::optional<Amount>>({std::nullopt, std::nullopt, 0, 300});
  const u64 draw = random_.below(100);
  if (draw < 30) return ResumeMember{target, row != nullptr ? row->suspension : 0};
  if (draw < 50) {
    const GatewayId number = gateway();
    const auto books = test_.state().books().size();
    const MemberId owner =
        number < books ? test_.state().members()[test_.state().books()[number].member].id : target;
    const Position stop = number < books ? test_.state().books()[number].last_stop : no_position;
    // Two in twenty name another stop, or none.
    const Position other = draw == 30 ? no_position : stop + 1;
    return admission_after(draw < 32 ? other : stop,
                           {number, random_.percent(90) ? owner : target, random_.bytes<32>()});
  }
  if (draw < 62) return FundAccount{account(), amount()};
  if (draw < 70) return DefundAccount{account(), amount()};
  if (draw < 82) return SetLimits{target, {cap, quota(), quota(), quota()}};
  if (draw < 88) return SettleWindow{test_.state().counters().settled_windows + random_.below(3)};
  if (draw < 92) return AddMember{target};
  if (draw < 95) return OpenAccounts{target, static_cast<u32>(random_.below(3))};
  if (draw < 97) return RevokeGateway{gateway()};
  if (draw < 99) return SetTime{random_.one_of({Time{}, Time{}, Time{-1s}})};
  return RaiseVersion{random_.one_of<LedgerVersion>({2, 3})};
}

bool RandomCommands::draws_later(u64 percent) {
  return later_.percent(percent) && (test_.state().counters().version >= 3 || later_.percent(1));
}

ListingRow RandomCommands::listing_of(MemberId member) const {
  const auto index = test_.state().index_of(member);
  return (index ? test_.state().directory().of_member(*index) : std::nullopt).value_or(ListingRow{});
}

CallOperation RandomCommands::later_operation(MemberId member) {
  const u64 draw = random_.below(100);
  if (draw < 30) return AcceptOffer{hold(), account_of(member)};
  if (draw < 40) return RejectOffer{hold(), {'A', 'C', '0', '1'}};
  const auto key_of = [&](const ListingRow& row) {
    return random_.percent(95) ? random_.one_of({row.key, row.former_key})
                               : PublicKey{static_cast<u8>(random_.below(5))};
  };
  const ListingRow payee = listing_of(this->member());
  return MakePayment{account_of(member),
                     amount(),
                     random_.bytes<16>(),
                     payee.routing,
                     random_.one_of<u32>({0, 0, 1, 5, 60, 60, 60, 61}),
                     std::string(random_.below(36), 'e'),
                     std::string(random_.below(3) * 70, 'r'),
                     envelope_between(key_of(listing_of(member)), key_of(payee))};
}

NumberedAction RandomCommands::later_action() {
  const u64 draw = random_.below(100);
  const MemberId target = member();
  if (draw < 50) {
    const RoutingNumber routing =
        routing_of(random_.percent(80) ? target : random_.below(5)) + random_.percent(5);
    return ListMember{target,
                      {routing,
                       random_.percent(95) ? "Credit Union" : "",
                       account_of(target),
                       {static_cast<u8>(random_.below(5))},
                       random_.percent(20)}};
  }
  if (draw < 58) return FundMember{target, FundAccount{account_of(member()), amount()}};
  if (draw < 65) return FundMember{target, DefundAccount{account_of(member()), amount()}};
  // Often with a key that is in use, here or under another number.
  const auto& books = test_.state().books();
  const auto number = static_cast<GatewayId>(random_.below(books.size()));
  const PublicKey key =
      random_.one_of({books[number].key, books[random_.below(books.size())].key, random_.bytes<32>()});
  const AdmitGateway admission{number, test_.state().members()[books[number].member].id, key};
  if (draw < 70) return admission_after(books[number].last_stop, admission);
  return AdmitWithRights{admission,
                         books[number].last_stop,
                         {{random_.percent(90), random_.percent(90), random_.percent(80)},
                          random_.one_of<std::optional<Amount>>({std::nullopt, 100, 400, 1500})}};
}

StopAction RandomCommands::stop_action() {
  if (random_.percent(60)) {
    const MemberRow& row = random_.pick(test_.state().members());
    return SuspendMember{row.id + random_.percent(10), row.resumptions - random_.percent(20),
                         test_.journal().size() % 2 == 0 ? row.suspension : no_position};
  }
  const auto number = static_cast<GatewayId>(random_.below(test_.state().books().size()));
  return StopGateway{number + random_.percent(10),
                     test_.state().books()[number].admissions - random_.percent(20),
                     test_.journal().size() % 2 == 0 ? test_.state().books()[number].last_stop : no_position};
}

AccountId RandomCommands::account() {
  const AccountTable& accounts = test_.state().accounts();
  const u64 index = random_.below(accounts.size() + random_.percent(20));
  // After a leap, an index is a number that was skipped.
  return index < accounts.size() ? accounts.numbers.number_of(index) : index;
}

AccountId RandomCommands::account_of(MemberId member) {
  for (int tries = 0; tries < 10; ++tries) {
    const AccountId number =
        test_.state().accounts().numbers.number_of(random_.below(test_.state().accounts().size()));
    if (test_.state().owner_of(number).id == member) return number;
  }
  return account();
}

GatewayId RandomCommands::gateway() {
  return static_cast<GatewayId>(random_.below(test_.state().books().size() + random_.percent(20)));
}

MemberId RandomCommands::member() {
  return random_.percent(95) ? random_.pick(test_.state().members()).id
                             : random_.one_of({3U, 4'000'000'000U});
}

Position RandomCommands::hold() {
  const auto& holds = test_.state().holds();
  if (holds.size() == 0 || random_.percent(10)) return random_.below(test_.journal().size() + 1);
  return holds[random_.below(holds.size())].position;
}

WindowNumber RandomCommands::window() {
  return random_.below(test_.state().open_window() + 2);
}

Amount RandomCommands::amount() {
  return random_.percent(90) ? random_.between(1, 80)
                             : random_.one_of<Amount>({0, 900, Amount{1} << 62, ~Amount{0}});
}

}  // namespace keelhold::fakes
