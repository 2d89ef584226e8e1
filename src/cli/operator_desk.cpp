#include "cli/operator_desk.hpp"

#include "audit/slices.hpp"
#include "base/overloaded.hpp"
#include "io/random.hpp"

namespace keelhold::cli {
namespace {

bool records(const JournalEntry& entry, const OperatorAction& action) {
  return std::visit(
      Overloaded{[&](const OpenAccounts& open) {
                   return entry.kind == EntryKind::opening && entry.debit == open.institution &&
                          entry.amount == open.count;
                 },
                 [&](const FundAccount& fund) {
                   return entry.kind == EntryKind::funding && entry.credit == fund.account &&
                          entry.amount == fund.amount && entry.reference == fund.reference;
                 },
                 [&](const AdmitGateway& admit) {
                   return entry.kind == EntryKind::admission && entry.gateway == admit.gateway &&
                          entry.debit == admit.institution &&
                          std::equal(entry.reference.begin(), entry.reference.end(), admit.key.begin());
                 },
                 [&](const RevokeGateway& revoke) {
                   return entry.kind == EntryKind::revocation && entry.gateway == revoke.gateway;
                 }},
      action);
}

}  // namespace

OperatorDesk::OperatorDesk(const Cluster& cluster, const SigningKey& clerk, Duration patience)
    : cluster_(cluster),
      key_(clerk),
      patience_(patience),
      client_(cluster, key_),
      courier_(client_.trust(), client_.loop(), client_.links(), key_.public_key()) {}

// Serial 0 is never due, so this order only asks. Its reference keeps an old answer from passing for a new
// one.
Expected<u64> OperatorDesk::next_serial() {
  const auto answer = submit({{.serial = 0, .action = FundAccount{.reference = random_bytes<Reference>()}}});
  KEELHOLD_TRY(answer);
  return answer->result.operations.front().value;
}

Expected<Roster> OperatorDesk::roster() {
  std::optional<Roster> roster;
  courier_.fetch_header([&](const AttestedHeader& attested) { roster = attested.header.roster; });
  KEELHOLD_TRY(wait_for([&] { return roster.has_value(); }));
  return *roster;
}

WardenList OperatorDesk::wardens() {
  WardenList list;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    if (const Appointment& latest = client_.trust().warden(seat); latest.term > 0)
      list.appointments.push_back(latest);
  }
  return list;
}

Expected<OperationResult> OperatorDesk::execute(const OperatorRequest& request) {
  const OperatorOrder& order = request.order;
  const auto answer = submit(request);
  KEELHOLD_TRY(answer);
  const OperationResult& result = answer->result.operations.front();
  if (result.outcome != Outcome::decided_earlier) return result;
  const auto found = find_entry(order.serial, answer->attested->header);
  KEELHOLD_TRY(found);
  const auto& [position, entry] = *found;
  if (!records(entry, order.action)) return result;
  return OperationResult{entry.outcome, position, entry.kind == EntryKind::opening ? entry.credit : 0};
}

Expected<Answer> OperatorDesk::submit(const OperatorRequest& request) {
  std::optional<Answer> answer;
  courier_.submit(request, [&](const Answer& attested) { answer = attested; });
  KEELHOLD_TRY(wait_for([&] { return answer.has_value(); }));
  return *answer;
}

// Backwards, since an order that is sent twice is nearly always a recent one.
Expected<OperatorDesk::Found> OperatorDesk::find_entry(u64 serial, const BlockHeader& header) {
  const u64 width = slice_entries(cluster_);
  for (Position end = header.journal_size; end > 0;) {
    const Position start = (end - 1) / width * width;
    std::optional<HashedSlice> slice;
    courier_.ask(
        slice_query(cluster_, header, start, [&](HashedSlice proved) { slice = std::move(proved); }));
    KEELHOLD_TRY(wait_for([&] { return slice.has_value(); }));
    codec::Reader reader(slice->entries);
    for (Found found{start}; reader.read(found.entry); ++found.position) {
      const bool is_gateways =
          found.entry.kind == EntryKind::transfer || found.entry.kind == EntryKind::void_ids;
      if (!is_gateways && found.entry.id == serial) return found;
    }
    end = start;
  }
  return failure("the journal has no entry for serial {}", serial);
}

Expected<> OperatorDesk::wait_for(const std::function<bool()>& is_done) {
  if (!client_.run_until(courier_, is_done, client_.now() + patience_))
    return failure("{}", courier_.trouble());
  return {};
}

}  // namespace keelhold::cli
