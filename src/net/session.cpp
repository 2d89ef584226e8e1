#include "net/session.hpp"

#include "net/tls.hpp"

namespace keelhold {

Session::Session() = default;
Session::Session(Session&& other) noexcept = default;
Session& Session::operator=(Session&& other) noexcept = default;
Session::~Session() = default;

}  // namespace keelhold
