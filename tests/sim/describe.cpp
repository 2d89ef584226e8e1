#include "sim/describe.hpp"

#include <boost/core/demangle.hpp>

#include "fakes/scheduler.hpp"

namespace keelhold::sim {
namespace {

template <class T>
std::string type_name() {
  const std::string full = boost::core::demangle(typeid(T).name());
  return full.substr(full.rfind(':') + 1);
}

template <class T>
std::string show(const T& value, bool named = false) {
  constexpr std::size_t digest_bytes_shown = 2;
  if constexpr (std::is_same_v<T, Endorsement>) {
    return show(value.lease);
  } else if constexpr (std::is_same_v<T, Lease>) {
    return fmt::format("@{}.{}", value.terms.seat, value.terms.incarnation);
  } else if constexpr (std::is_same_v<T, Address>) {
    return to_string(value);
  } else if constexpr (std::is_same_v<T, Time>) {
    return fmt::format("{:.3f}s", in_seconds(value.time_since_epoch()) -
                                      in_seconds(fakes::start_of_time.time_since_epoch()));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{}us", value.count());
  } else if constexpr (codec::is_byte_array<T>) {
    return "#" + to_hex(ByteView(value).first(digest_bytes_shown));
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return std::to_string(static_cast<u64>(value));
  } else if constexpr (codec::is_a<T, Counter>) {
    return show(value.value);
  } else if constexpr (codec::ByteString<T>) {
    return fmt::format("({} bytes)", value.size());
  } else if constexpr (std::is_same_v<T, Batch>) {
    return show(BatchHeader(value)) + show(value.requests());
  } else if constexpr (codec::is_a<T, std::optional> || codec::is_a<T, std::shared_ptr>) {
    return value ? show(*value, named) : "-";
  } else if constexpr (codec::is_a<T, std::variant>) {
    return std::visit([](const auto& alternative) { return show(alternative, true); }, value);
  } else {
    std::string parts;
    const auto add = [&](const auto& part) { parts += (parts.empty() ? "" : " ") + show(part); };
    if constexpr (codec::is_a<T, std::vector>) {
      std::ranges::for_each(value, add);
      return "[" + parts + "]";
    } else {
      if constexpr (!std::is_empty_v<T>) boost::pfr::for_each_field(value, add);
      return (named ? type_name<T>() : "") + "{" + parts + "}";
    }
  }
}

}  // namespace

std::string describe(const PeerMessage& message) {
  return show(message);
}

std::string describe(const ToDoor& message) {
  return show(message);
}

std::string describe(const FromDoor& message) {
  return show(message);
}

std::string describe(const VaultReport& report) {
  return fmt::format("{}stores {} of {}, confirms below {}, {} damaged, {} lost",
                     report.serving ? "" : "starting, ", report.stored, report.sealed.value_or(0),
                     report.confirmed_below, report.damaged.size(), report.lost.size());
}

std::string describe(const ReplicaReport& report) {
  constexpr std::array phases{"fetching", "catching up", "ready", "voting", "retired", "unfit"};
  return fmt::format("{}, epoch {}, view {}, leader {}, height {}, sealed {}, safe below {}",
                     phases.at(static_cast<std::size_t>(report.phase)), report.epoch, report.view,
                     report.leader, report.executed, report.archive.sealed, report.archive.safe_below);
}

}  // namespace keelhold::sim
