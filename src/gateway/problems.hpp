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
inline constexpr ProblemType not_found{404, "not-found", "There is no such thing"};
inline constexpr ProblemType wrong_method{405, "wrong-method", "This path takes another method"};
inline constexpr ProblemType wrong_media_type{415, "wrong-media-type", "The body must be application/json"};
inline constexpr ProblemType wrong_host{421, "wrong-host", "This gateway serves only its own machine"};
inline constexpr ProblemType wrong_gateway{421, "wrong-gateway", "The request is for another gateway"};
inline constexpr ProblemType bad_field{422, "bad-field", "A field is missing, unknown or wrong"};
inline constexpr ProblemType key_reused{422, "idempotency-key-reused",
                                        "The Idempotency-Key stands for other transfers"};
inline constexpr ProblemType unavailable{503, "unavailable", "Ask again later"};
inline constexpr ProblemType outbox_unsafe{503, "outbox-unsafe",
                                           "This gateway takes no payment until its owner acts"};

}  // namespace keelhold::problems
