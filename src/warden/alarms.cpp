#include "warden/alarms.hpp"

namespace keelhold {

std::string_view name_of(AlarmSeverity severity) {
  constexpr std::array names{"page", "page_if_many", "ticket"};
  return names.at(static_cast<std::size_t>(severity));
}

std::string AlarmKind::runbook_entry() const {
  return fmt::format("docs/operator/runbook.md#{}", name);
}

Bytes Alarm::encoding() const {
  Bytes bytes = encode(name);
  append_encoded(bytes, detail);
  return bytes;
}

}  // namespace keelhold
