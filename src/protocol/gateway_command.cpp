#include "protocol/gateway_command.hpp"

#include "protocol/limits.hpp"

namespace keelhold {

std::size_t CommandBody::operation_count() const {
  std::size_t count = reads.size();
  for (const Call& call : calls) count += call.operations.size();
  return count;
}

void GatewayCommand::set_body(const CommandBody& contents) {
  KEELHOLD_ASSERT(contents.operation_count() <= limits::operations_per_request);
  operations = static_cast<u16>(contents.operation_count());
  body = encode(contents);
}

bool read_body(const GatewayCommand& command, CommandBody& body) {
  if (command.operations == 0 || command.operations > limits::operations_per_request) return false;
  // The codec's own bound goes by sizes in memory, which differ between releases. This one is above what any
  // body with that many operations takes, so it never decides a result.
  constexpr std::size_t memory_per_operation = sizeof(Call) + sizeof(CallOperation) + sizeof(LedgerRead);
  codec::Reader reader(command.body, command.body.size() + command.operations * memory_per_operation);
  return reader.read(body) && reader.at_end() && body.operation_count() == command.operations &&
         std::ranges::all_of(body.calls, [](const Call& call) { return is_well_formed(call); });
}

bool may_write(const GatewayCommand& command) {
  u32 calls = 0;
  return command.version > newest_ledger_version || !codec::Reader(command.body).read(calls) || calls != 0;
}

}  // namespace keelhold
