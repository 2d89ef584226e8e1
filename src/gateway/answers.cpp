#include "gateway/answers.hpp"

#include "base/overloaded.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold {

std::optional<FinalVerdict> verdict_in(const RecordedCall& call, std::optional<std::size_t> index) {
  if (call.operations == std::vector<CallOperation>{CancelKey{}}) index = 0;
  if (!index || call.operations.size() != call.result.count) return std::nullopt;
  return CallVerdict{call.operations.at(*index), call.result, *index};
}

void add_verdict(JsonObject& json, const FinalVerdict& verdict) {
  std::visit(Overloaded{
                 [&](const OldEntry& old) { add_verdict(json, old.position, old.entry); },
                 [&](const CallVerdict& one) { add_verdict(json, one.operation, one.result, one.index); },
                 [&](const UnpaidRest& rest) {
                   json.emplace("id", to_string(rest.name));
                   json.emplace("status", "discarded");
                   add_number(json, "position", rest.batch_end);
                   json.emplace("detail",
                                "The upgrade found its batch unfinished. This transfer has moved "
                                "nothing, and never will.");
                 },
             },
             verdict);
}

void add_unknown(JsonObject& json, const TransferName& name, std::string_view trouble) {
  json.emplace("id", to_string(name));
  json.emplace("status", "unknown");
  json.emplace(
      "detail",
      fmt::format("It may have settled, or yet settle ({}). Repeat the request; never use a new key.",
                  trouble));
}

HttpResponse unknown_response(const JsonObject& body) {
  HttpResponse response = json_response(body);
  response.status = 202;
  response.headers["Retry-After"] = "1";
  return response;
}

Problem problem_of(ReadError error, std::string_view trouble) {
  switch (error) {
    case ReadError::unavailable:
      break;
    case ReadError::busy:
      return {problems::unavailable, fmt::format("Too many reads are waiting ({}).", trouble)};
    case ReadError::not_admitted:
      // Another gateway may still be admitted, so this one must not refuse the request for good.
      return {problems::unavailable, "The cluster does not admit this gateway's key: ask its operators."};
    case ReadError::wrong_book:
      return {
          problems::wrong_gateway,
          "The book is not one of this member's, or was closed at the upgrade since its gateway was revoked. "
          "Keelhold-Gateway names it. Keep the key and its book: an earlier attempt may have paid."};
    case ReadError::not_found:
      return {problems::not_found, "The ledger has no such entry of this member so far."};
    case ReadError::cursor_lost:
      return {problems::cursor_lost,
              "`after` is beyond the feed, or a recovery has lost its event. Go back to a cursor that is "
              "accepted, and undo what you have posted since."};
    case ReadError::too_early:
      return {
          problems::ledger_version,
          "This takes version 3 of the ledger, which is at 2. Its operators raise it with `keelhold admin "
          "raise-version`."};
    case ReadError::not_listed:
      return {problems::not_listed,
              "Ask the operators to list this member, with `keelhold admin set-member`."};
    case ReadError::no_envelope_key:
      return {
          problems::no_envelope_key,
          "Put the key that /v1/members shows for this member into the folder envelope-keys of the gateway's "
          "--dir. Then retry with the same Idempotency-Key."};
  }
  return {problems::unavailable, fmt::format("The cluster gave no answer in time ({}).", trouble)};
}

Problem problem_of_account(AccountId account, Verdict verdict) {
  if (verdict == Verdict::invalid)
    return {problems::not_found, fmt::format("There is no account {}.", account)};
  return {problems::forbidden, fmt::format("Account {} is another institution's: ask its gateway.", account)};
}

}  // namespace keelhold
