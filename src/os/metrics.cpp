#include "os/metrics.hpp"

#include <fmt/core.h>

#include <cmath>

namespace keelhold {
namespace {

constexpr std::size_t most_label_bytes = 128;

std::string text_of(const MetricsPage::Labels& labels) {
  std::string text;
  for (const auto& [name, value] : labels) {
    text += fmt::format("{}{}=\"", text.empty() ? '{' : ',', name);
    for (const char letter : std::string_view(value).substr(0, most_label_bytes)) {
      if (letter == '"' || letter == '\\') text += '\\';
      text += letter >= ' ' && letter <= '~' ? letter : '?';
    }
    text += '"';
  }
  return text.empty() ? text : text + '}';
}

}  // namespace

MetricsPage::Family& MetricsPage::family(std::string_view name, std::string_view help,
                                         std::string_view type) {
  Family& found = families_[std::string(name)];
  if (found.heading.empty())
    found.heading = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  return found;
}

void MetricsPage::add(std::string_view name, std::string_view help, std::string_view type,
                      const Labels& labels, double value) {
  const std::string series = text_of(labels);
  const std::string number = std::isinf(value) && value > 0 ? "+Inf" : fmt::format("{}", value);
  family(name, help, type).lines.try_emplace(series, fmt::format("{}{} {}\n", name, series, number));
}

void MetricsPage::histogram(std::string_view name, std::string_view help, const Labels& labels,
                            const WaitHistogram& waits) {
  constexpr auto& bounds = WaitHistogram::bounds;
  Labels bounded = labels;
  std::string& bound = bounded.emplace_back("le", "").second;
  std::string lines;
  double count = 0;
  for (std::size_t bucket = 0; bucket < WaitHistogram::buckets; ++bucket) {
    bound = bucket < bounds.size() ? fmt::format("{}", in_seconds(bounds[bucket])) : "+Inf";
    count += static_cast<double>(waits.count_in(bucket));
    lines += fmt::format("{}_bucket{} {}\n", name, text_of(bounded), count);
  }
  const std::string series = text_of(labels);
  lines += fmt::format("{0}_sum{1} {2}\n{0}_count{1} {3}\n", name, series,
                       static_cast<double>(waits.total_us) / 1e6, count);
  family(name, help, "histogram").lines.try_emplace(series, std::move(lines));
}

std::string MetricsPage::text() const {
  std::string all;
  for (const auto& [name, one] : families_) {
    all += one.heading;
    for (const auto& [series, lines] : one.lines) all += lines;
  }
  return all;
}

}  // namespace keelhold
