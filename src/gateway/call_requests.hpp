#pragma once

// Turns each POST into a call: its Idempotency-Key, and its operations.

#include "client/core/book_payer.hpp"
#include "client/core/payments.hpp"
#include "gateway/problems.hpp"

namespace keelhold {

OrProblem<PayRequest> read_transfer(const HttpRequest& request);
OrProblem<PayRequest> read_batch(const HttpRequest& request);
// Its envelope is still to be sealed, with `parties`.
OrProblem<PayRequest> read_payment(const HttpRequest& request, Parties& parties);
OrProblem<PayRequest> read_answers(const HttpRequest& request);
OrProblem<PayRequest> read_cancellation(const HttpRequest& request);
OrProblem<PayRequest> read_capture(const HttpRequest& request, Position hold);
OrProblem<PayRequest> read_void(const HttpRequest& request, Position hold);
// It still needs complete_return().
OrProblem<PayRequest> read_return(const HttpRequest& request, Position original);
OrProblem<PayRequest> read_opening(const HttpRequest& request);
OrProblem<PayRequest> read_account_state(const HttpRequest& request, AccountId account);

}  // namespace keelhold
