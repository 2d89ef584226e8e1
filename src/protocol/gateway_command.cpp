#include "protocol/gateway_command.hpp"

#include "protocol/limits.hpp"

namespace keelhold {

std::string_view to_string(ReadListing::By by) {
  constexpr auto names = std::to_array<std::string_view>({"place", "routing", "member"});
  return names[static_cast<std::size_t>(by)];
}

LedgerVersion CommandBody::version() const {
  const auto any_is_later = [](const auto& all) {
    return std::ranges::any_of(all, [](const auto& one) { return needs_version_3(one); });
  };
  const bool is_later = any_is_later(reads) || std::ranges::any_of(calls, [&](const Call& call) {
                          return any_is_later(call.operations);
                        });
  return is_later ? 3 : first_ledger_version;
}

std::size_t CommandBody::operation_count() const {
  std::size_t count = reads.size();
  for (const Call& call : calls) count += call.operations.size();
  return count;
}

void GatewayCommand::set_body(const CommandBody& contents) {
  KEELHOLD_ASSERT(contents.operation_count() <= limits::operations_per_request);
  operations = static_cast<u16>(contents.operation_count());
  version = std::max(version, contents.version());
  body = encode(contents);
}

bool read_body(const GatewayCommand& command, CommandBody& body) {
  if (command.operations == 0 || command.operations > limits::operations_per_request) return false;
  // The codec's own bound goes by sizes in memory, which differ between releases. This one is above what any
  // body with that many operations takes, so it never decides a result.
  constexpr std::size_t memory_per_operation = sizeof(Call) + sizeof(CallOperation) + sizeof(LedgerRead);
  codec::Reader reader(command.body, command.body.size() + command.operations * memory_per_operation);
  return reader.read(body) && reader.at_end() && body.operation_count() == command.operations &&
         body.version() <= std::max(command.version, first_ledger_version) &&
         std::ranges::all_of(body.calls, [](const Call& call) { return is_well_formed(call); });
}

bool may_write(const GatewayCommand& command) {
  u32 calls = 0;
  return command.version > newest_ledger_version || !codec::Reader(command.body).read(calls) || calls != 0;
}

}  // namespace keelhold
