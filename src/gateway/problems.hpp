#pragma once

// Every way in which the service says no. None is ever about the outcome of a transfer: an earlier attempt
// with the same key, or a proxy's, may have paid.

#include "http/problem.hpp"

namespace keelhold::problems {

inline constexpr ProblemType bad_json{400, "bad-json", "The body is not JSON"};
inline constexpr ProblemType bad_parameter{400, "bad-parameter", "A part of the URL is wrong"};
inline constexpr ProblemType bad_header{400, "bad-header", "A header asks for something that is not offered"};
inline constexpr ProblemType bad_key{400, "bad-idempotency-key",
                                     "The Idempotency-Key is missing or malformed"};
inline constexpr ProblemType unauthorized{401, "unauthorized", "The token is missing or wrong"};
inline constexpr ProblemType forbidden{403, "forbidden", "This gateway may not read that"};
inline constexpr ProblemType no_right{403, "no-right", "The token or the signing key may not do that"};
inline constexpr ProblemType not_found{404, "not-found", "There is no such thing"};
inline constexpr ProblemType wrong_method{405, "wrong-method", "This path takes another method"};
inline constexpr ProblemType already_decided{409, "already-decided", "The key has a verdict already"};
inline constexpr ProblemType cursor_lost{409, "cursor-lost", "The feed does not have that place"};
inline constexpr ProblemType wrong_media_type{415, "wrong-media-type", "The body must be application/json"};
inline constexpr ProblemType not_nacha{415, wrong_media_type.name, "The body must be application/x-nacha"};
inline constexpr ProblemType wrong_host{421, "wrong-host", "This gateway serves only its own machine"};
inline constexpr ProblemType wrong_gateway{421, "wrong-gateway", "This gateway may not use that book"};
inline constexpr ProblemType no_index{421, "no-index", "This gateway keeps no index"};
inline constexpr ProblemType bad_field{422, "bad-field", "A field is missing, unknown or wrong"};
inline constexpr ProblemType bad_file{422, "bad-file", "The file cannot be paid or made"};
inline constexpr ProblemType key_reused{422, "idempotency-key-reused",
                                        "The Idempotency-Key stands for other transfers"};
inline constexpr ProblemType ledger_version{422, "ledger-version", "The ledger's version does not have that"};
inline constexpr ProblemType not_listed{422, "not-listed", "This member has no routing number in the ledger"};
inline constexpr ProblemType unavailable{503, "unavailable", "Ask again later"};
inline constexpr ProblemType key_dated_ahead{503, "idempotency-key-dated-ahead",
                                             "The Idempotency-Key is dated in the future"};
inline constexpr ProblemType no_envelope_key{503, "no-envelope-key", "This gateway lacks its member's envelope key"};
inline constexpr ProblemType outbox_unsafe{503, "outbox-unsafe",
                                           "This gateway takes no payment in that book until its owner acts"};

}  // namespace keelhold::problems

namespace keelhold {

// Ends a refusal that a sibling, or this gateway a moment later, may not give.
inline constexpr std::string_view keep_the_key = "Another attempt may have paid, or may yet: keep the key.";

// For quoting a part of a request in a problem's detail.
inline std::string_view shortened(std::string_view text) {
  return text.substr(0, 200);
}

// With the headers that its type calls for.
inline HttpResponse refusal(const Problem& problem) {
  if (problem.type.status == problems::unauthorized.status)
    return problem.response({{"WWW-Authenticate", "Bearer"}});
  if (problem.type.status == problems::unavailable.status) return problem.response({{"Retry-After", "1"}});
  return problem.response();
}

}  // namespace keelhold
