#include "unit/replica/lone_replica.hpp"

#include "storage/first_disk.hpp"

namespace keelhold {

LoneReplica::LoneReplica() : SevenSeats(first_incarnation) {
  Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
  KEELHOLD_ASSERT(format_first_disk(cluster, own_seat, ledger, files).has_value());
  resume(std::nullopt, /*first_start=*/true);
}

void LoneReplica::resume(const std::optional<Identity>& as, bool first_start) {
  runtime.reset();
  replica.reset();
  files.cut_power();
  links.clear();
  peers.messages.clear();
  runtime.emplace(scheduler);
  witnesses.emplace(*runtime, nullptr);
  witnesses->shows_marks = shows_marks;
  Grant grant{.first_start = first_start};
  for (const HostId host : founding_witnesses(cluster.genesis().seats[own_seat]))
    grant.witness_contacts.push_back({host, {1, 1}});
  replica.emplace(cluster, as.value_or(member(own_seat)), grant, *runtime, files, peers, *this, *witnesses);
  witnesses->start(replica->witnesses());
  runtime->drive([this] { return replica->poll(); });
  settle();
}

void LoneReplica::settle(Duration duration) {
  runtime->wake();
  scheduler.run_for(duration);
}

void LoneReplica::deliver(const Identity& from, const PeerMessage& message) {
  const auto [link, is_new] = links.try_emplace(from.key.public_key(), links.size() + 1);
  if (is_new) replica->on_peer_up(link->second, from.lease);
  replica->on_peer_message(link->second, message);
  settle();
}

CallerId LoneReplica::call(const SigningKey& key) {
  replica->on_caller_up(++last_caller, key.public_key());
  return last_caller;
}

void LoneReplica::ask(CallerId caller, ToDoor message) {
  replica->on_caller_message(caller, std::move(message));
  settle();
}

Ballot LoneReplica::propose(Height height, Seat variety) {
  Proposal proposal{{}, {{}, height, fakes::start_of_time, 0, variety, Tips{}}};
  const Summary summary{{}, 1, fakes::start_of_time};
  for (const Seat seat : others) {
    proposal.summaries.push_back(
        std::make_shared<const SignedSummary>(SignedSummary{summary, endorse(member(seat), summary)}));
  }
  const Ballot ballot = ballot_of({}, proposal.block);
  proposal.signature = endorse(member(0), ballot).signature;
  deliver(member(0), proposal);
  return ballot;
}

Block LoneReplica::next_block(const std::vector<Request>& requests) {
  const SharedBatch batch = make_batch(header_after({}, lane_end), requests);
  deliver(member(0), batch);
  Block block{{}, replica->report().executed + 1, fakes::start_of_time, 0, 1, Tips{}};
  lane_end = batch->tip();
  block.tips = {lane_end};
  return block;
}

void LoneReplica::execute(const std::vector<Request>& requests) {
  const Block block = next_block(requests);
  for (const Seat seat : std::span(others).first(f + 1)) deliver(member(seat), Blocks{{block}});
  KEELHOLD_ASSERT(replica->report().executed == block.height);
}

}  // namespace keelhold
