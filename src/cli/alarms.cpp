#include "warden/alarms.hpp"
#include "cli/command.hpp"

namespace keelhold::cli {

Action alarms_command(CLI::App& /*command*/) {
  return [](Output& output) -> Expected<> {
    static constexpr auto row = "{:<26} {:<13} {}";
    output.say(row, "ALARM", "SEVERITY", "MEANING");
    for (const AlarmKind& kind : alarm_kinds) {
      output.say(row, kind.name, name_of(kind.severity), kind.meaning);
      output.json["alarms"].push_back({{"name", kind.name},
                                       {"severity", name_of(kind.severity)},
                                       {"meaning", kind.meaning},
                                       {"runbook", kind.runbook_entry()}});
    }
    output.say(
        "\npage_if_many pages when more than f seats raise it. docs/operator/runbook.md says what to do "
        "about each.");
    return {};
  };
}

}  // namespace keelhold::cli
