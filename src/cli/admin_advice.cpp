#include "cli/admin_advice.hpp"

#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

struct Flag {
  std::string name;
  std::string value;
};

using Flags = std::vector<Flag>;

// The fields of each kind of order that a command draws or looks up by itself. There is no default, so a new
// kind does not compile until it is here.
struct DrawnFlags {
  Flags operator()(const OpenAccounts& open) const { return reference(open.reference); }
  Flags operator()(const FundAccount& fund) const { return reference(fund.reference); }
  Flags operator()(const DefundAccount& defund) const { return reference(defund.reference); }
  Flags operator()(const FundMember& named) const { return std::visit(*this, named.order); }
  Flags operator()(const AdmitGateway& /*admit*/) const { return stop(no_position); }
  Flags operator()(const ReadmitGateway& again) const { return stop(again.stop); }
  Flags operator()(const AdmitWithRights& narrowed) const { return stop(narrowed.stop); }
  Flags operator()(const SetTime& set) const { return {{"--not-before", format_time(set.not_before)}}; }
  Flags operator()(const ResumeMember& resume) const {
    return {{"--suspension", std::to_string(resume.suspension)}};
  }
  Flags operator()(const RevokeGateway& /*revoke*/) const { return {}; }
  Flags operator()(const AddMember& /*add*/) const { return {}; }
  Flags operator()(const SetLimits& /*set*/) const { return {}; }
  Flags operator()(const SettleWindow& /*settle*/) const { return {}; }
  Flags operator()(const RaiseVersion& /*raise*/) const { return {}; }
  Flags operator()(const ListMember& /*list*/) const { return {}; }

  static Flags reference(const Reference& drawn) { return {{"--reference", to_hex(drawn)}}; }
  static Flags stop(Position last) {
    return {{"--stop", last == no_position ? "none" : std::to_string(last)}};
  }
};

}  // namespace

std::string to_ask_again(const NumberedMotion& order, const CLI::App& command) {
  Flags flags = std::visit(DrawnFlags{}, order.action);
  flags.insert(flags.begin(), {"--serial", std::to_string(order.serial)});
  std::string lacking;
  for (const auto& [name, value] : flags) {
    // `withdraw` takes none of them: the abandoned motion tells it whether anything is left to do.
    const CLI::Option* option = command.get_option_no_throw(name);
    if (option != nullptr && option->empty()) lacking += fmt::format(" {} {}", name, value);
  }
  return lacking.empty() ? "running this again" : "adding" + lacking;
}

}  // namespace keelhold::cli
