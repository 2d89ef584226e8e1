#include "ledger/test_ledger.hpp"

#include "base/overloaded.hpp"
#include "ledger/prefetch.hpp"

namespace keelhold::fakes {

LedgerOutput run_input(ClearingLedger& ledger, const LedgerInput& input) {
  return std::visit(Overloaded{
                        [&](const BlockStart& block) -> LedgerOutput {
                          ledger.begin_block(block.time, block.agreed, block.batches);
                          return {};
                        },
                        [&](const Recovery& recovery) -> LedgerOutput {
                          ledger.skip_lost_numbers(ledger.time(), recovery.time);
                          return {};
                        },
                        [&](const GatewayCommand& command) -> LedgerOutput {
                          // As a replica does, so that anything left over in them shows.
                          static thread_local CommandBody body;
                          static thread_local GatewayResult result;
                          const bool is_readable = read_body(command, body);
                          WantedRows wanted;
                          if (is_readable) wanted.add(ledger.state(), command, body);
                          wanted.fetch(ledger.state(), ledger.kept_calls());
                          ledger.execute(command, is_readable ? &body : nullptr, digest_of(command), result);
                          return result;
                        },
                        [&](const auto& command) -> LedgerOutput { return ledger.execute(command); },
                    },
                    input);
}

Snapshot pages_of(ClearingLedger& ledger) {
  Snapshot pages;
  ledger.share_into(pages);
  return pages;
}

Snapshot pages_of(LedgerState& state) {
  Snapshot pages;
  state.share_into(pages);
  return pages;
}

Expected<ClearingLedger> ledger_from(const Snapshot& pages) {
  UnreadPages unread = pages;
  auto ledger = ClearingLedger::restore(unread, IndexSeed{2});
  if (ledger && !unread.empty()) return failure("the snapshot has too many pages");
  return ledger;
}

RoutingNumber routing_of(MemberId member) {
  RoutingNumber routing = 21'000'000 + member % 1000 * 10;
  while (!is_routing_number(routing)) ++routing;
  return routing;
}

Envelope envelope_between(const PublicKey& payer, const PublicKey& payee) {
  Envelope envelope = encode(payer);
  append_encoded(envelope, payee);
  return envelope;
}

Delegation delegation_numbered(u8 number) {
  return {number, {{2, number}, {3, number}}, 2, {4, number}};
}

TestLedger::TestLedger(const LedgerShape& shape) : shape_(shape), ledger_(first_state()) {
  block(0s);
}

std::vector<PublicKey> TestLedger::founding_keys() const {
  std::vector<PublicKey> keys(shape_.opening.gateways);
  for (GatewayId gateway = 0; gateway < keys.size(); ++gateway) keys[gateway] = public_key(gateway);
  return keys;
}

LedgerState TestLedger::first_state() const {
  return LedgerState::from(opening_state(shape_.opening, founding_keys()), {shape_.ring, IndexSeed{1}},
                           shape_.version)
      .value();
}

LedgerOutput TestLedger::run(const LedgerInput& input) {
  LedgerOutput output = run_input(ledger_, input);
  const Bytes written = ledger_.take_entries();
  for (ByteView rest = written; !rest.empty(); rest = rest.subspan(journal_.back().size())) {
    journal_.emplace_back(rest.data(), rest.data() + entry_length(rest).value());
  }
  steps_.push_back({input, output, journal_.size()});
  return output;
}

void TestLedger::block(Duration later) {
  agreed_ += later;
  run(BlockStart{std::max(time(), agreed_), agreed_, {sha256({encode(++nonces_)})}});
}

Call TestLedger::call_of(BookId book, std::vector<CallOperation> operations, std::string key) {
  if (key.empty()) key = fmt::format("key-{}", keys_.size() + 1);
  const KeyDigest digest = key_digest(ledger_id, book, key);
  const TransferId last_id = book < state().books().size() ? state().books()[book].last_id : 0;
  const Key& known = keys_.try_emplace(digest, Key{key, last_id}).first->second;
  return {.book = book, .key = digest, .read_to = known.read_to, .operations = std::move(operations)};
}

GatewayCommand TestLedger::command_of(GatewayId gateway, const CommandBody& body) {
  const BookRow row = gateway < state().books().size() ? state().books()[gateway] : BookRow{};
  GatewayCommand command{.gateway = gateway, .key = row.key, .admissions = row.admissions};
  encode_at(command.nonce.data(), ++nonces_);
  command.set_body(body);
  return command;
}

CallResult TestLedger::call(GatewayId gateway, const Call& call) {
  const GatewayResult result = execute(command_of(gateway, {{call}}));
  return result.calls.empty() ? CallResult{result.disposition} : result.calls.front();
}

CallResult TestLedger::call(GatewayId gateway, const CallOperation& operation) {
  return call(gateway, call_of(gateway, {operation}));
}

ReadResult TestLedger::read(GatewayId gateway, const LedgerRead& read) {
  return execute(command_of(gateway, {.reads = {read}})).reads.at(0);
}

template <class Command>
OperatorResult TestLedger::give_in_force(const Command& command) {
  return state().delegation().number > 0 ? give(DelegatedCommand{state().delegation(), command})
                                         : give(command);
}

OperatorResult TestLedger::numbered(const NumberedAction& action) {
  const NumberedCommand command = numbered_command(state().counters().next_serial, action);
  return is_for_root(action) ? give(command) : give_in_force(command);
}

OperatorResult TestLedger::stop(const StopAction& action) {
  return give_in_force(stop_command(action));
}

OperatorResult TestLedger::clerk(const ClerkAction& action) {
  return give_in_force(clerk_command({}, {}, action));
}

EntryPage TestLedger::feed(MemberId member) const {
  EntryPage page{.attested = {{.journal_size = journal_.size(), .journal_root = journal_root()}}};
  std::vector<Position> positions;
  for (Position position = 0; position < journal_.size(); ++position) {
    EntryView view = view_of(journal_[position], member).value();
    if (!view.head.names(member)) continue;
    positions.push_back(position);
    page.entries.push_back({position, std::move(view)});
  }
  if (positions.empty()) return page;
  page.proof =
      joint_proof(positions, journal_.size(), [&](u64 begin, u64 end) { return root_of(begin, end); });
  return page;
}

Digest TestLedger::root_of(Position begin, Position end) const {
  MerkleTree tree;
  for (Position position = begin; position < end; ++position) tree.append(entry_leaf(journal_[position]));
  return tree.root();
}

}  // namespace keelhold::fakes
