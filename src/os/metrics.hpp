#pragma once

#include <map>
#include <string>

#include "base/wait_histogram.hpp"

namespace keelhold {

// One page in Prometheus's text format. There is no registry: each part keeps its own plain counters, and a
// page is written from them when one is wanted.
//
//   MetricsPage page;
//   page.counter("keelhold_rebuilds_total", "Rebuilds that have finished", {{"seat", "2"}}, rebuilds);
//   reply(MetricsPage::content_type, page.text());
//
// One bad line makes Prometheus drop a whole page. So a label's value may be anything: it is cut short and
// made printable, and a series that is given twice keeps its first value.
class MetricsPage {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string>>;

  static constexpr const char* content_type = "text/plain; version=0.0.4";

  template <class Number>
  void gauge(std::string_view name, std::string_view help, const Labels& labels, Number value) {
    add(name, help, "gauge", labels, static_cast<double>(value));
  }

  template <class Number>
  void counter(std::string_view name, std::string_view help, const Labels& labels, Number value) {
    add(name, help, "counter", labels, static_cast<double>(value));
  }

  // In seconds.
  void histogram(std::string_view name, std::string_view help, const Labels& labels,
                 const WaitHistogram& waits);

  std::string text() const;

 private:
  struct Family {
    std::string heading;
    std::map<std::string, std::string> lines;  // by labels
  };

  void add(std::string_view name, std::string_view help, std::string_view type, const Labels& labels,
           double value);
  Family& family(std::string_view name, std::string_view help, std::string_view type);

  std::map<std::string, Family> families_;
};

}  // namespace keelhold
