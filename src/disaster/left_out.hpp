#pragma once

#include "protocol/call.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

// Signed requests that the recovered journal lacks.
struct LeftOut {
  std::vector<Call> calls;              // by book and key, with no `read_to`
  std::vector<NumberedCommand> orders;  // by rising serial
  std::vector<StopCommand> stops;
};

// A heading, and a row for each operation or order: kind,gateway,id,debit,credit,amount,reference,key. Only
// an operation has a key, and only a numbered order an id, which is its serial.
std::string to_csv(const LeftOut& left_out);

}  // namespace keelhold
