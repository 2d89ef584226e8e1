#pragma once

#include "protocol/links.hpp"

namespace keelhold {

// Whether no honest process in the role `from` ever sends that kind of message to one in the role `to`.
// Links are authenticated, so such a message proves its sender faulty.
//
// A release that gives a role a further kind must follow one that no longer lists that kind here.
bool is_out_of_role(Role from, Role to, const PeerMessage& message);

}  // namespace keelhold
