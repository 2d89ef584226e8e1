#pragma once

// What a book says of a key or a name, in either format.

#include "client/core/book_payer.hpp"
#include "client/core/replies.hpp"
#include "gateway/json.hpp"
#include "gateway/old_keys.hpp"
#include "gateway/transfer_name.hpp"

namespace keelhold {

// A transfer that never executed, in a batch of format 1 of which some did. No gateway will pay it.
struct UnpaidRest {
  TransferName name;
  Position batch_end = 0;  // the batch's last entry
};

struct CallVerdict {
  CallOperation operation;
  CallResult result;
  std::size_t index = 0;
};

using FinalVerdict = std::variant<OldEntry, UnpaidRest, CallVerdict>;
// Nothing means that a whole search has found none so far. A search that failed is a problem.
using FoundVerdict = OrProblem<std::optional<FinalVerdict>>;
using OnVerdict = std::function<void(const FoundVerdict& verdict)>;

// The payer's answer, or the verdicts of a key that executed in format 1.
using CallAnswer = std::variant<PayAnswer, std::vector<FinalVerdict>>;
using OnCallAnswer = std::function<void(const OrProblem<CallAnswer>& answer)>;

// That of one operation. If the call is a cancellation, that is the verdict on anything sent with its key.
std::optional<FinalVerdict> verdict_in(const RecordedCall& call, std::optional<std::size_t> index);

void add_verdict(JsonObject& json, const FinalVerdict& verdict);
// `trouble` is a hint at why there is no verdict.
void add_unknown(JsonObject& json, const TransferName& name, std::string_view trouble);
HttpResponse unknown_response(const JsonObject& body);

// For an error that says nothing about the thing that was asked for.
Problem problem_of(ReadError error, std::string_view trouble);
// For a read of it that was declined.
Problem problem_of_account(AccountId account, Verdict verdict);

}  // namespace keelhold
