#pragma once

// What a member has received in one window, as a file for its core system.

#include "nacha/session.hpp"

namespace keelhold::nacha {

// The money has come, but NACHA cannot say so. It is to be posted from the feed, or returned.
struct LeftOut {
  Position position = 0;
  Amount amount = 0;
  std::string why;
};

struct Incoming {
  std::string file;
  u64 count = 0;  // of its entries
  Amount sum = 0;
  std::vector<LeftOut> left_out;
};

// The payments that settled in its inbox, and the returns of its own payments by routing number. The window
// must be closed, so that each of those is in one file, and that file has one name. It fails if anything is
// missing that another attempt might have.
Outcome<Incoming> read_incoming(Session& session, WindowNumber window);

}  // namespace keelhold::nacha
