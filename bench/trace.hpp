#pragma once

#include "bench/rows.hpp"
#include "os/descriptor.hpp"

namespace keelhold::bench {

// Reads a trace as a stream, and refuses it at its first bad line.
class TraceReader final : public RowSource {
 public:
  static constexpr std::size_t most_gateways = 1'000'000;

  // "-" is standard input.
  static Expected<std::unique_ptr<TraceReader>> open(const std::string& path);
  static Expected<std::unique_ptr<TraceReader>> from(Descriptor input);

  std::string first_line() const override { return first_line_; }
  const Opening& opening() const override { return opening_; }
  Expected<std::vector<Row>> next_chunk() override;

 private:
  explicit TraceReader(Descriptor input) : input_(std::move(input)) {}

  Expected<> fill();
  std::optional<std::string_view> take_line();
  Expected<Row> take_row(std::string_view line);

  Descriptor input_;
  std::string buffer_;
  std::size_t taken_ = 0;
  bool has_ended_ = false;
  u64 line_number_ = 0;
  std::string first_line_;
  Opening opening_;
  u64 last_at_us_ = 0;
  std::vector<u64> transfers_;  // so far, by gateway
};

}  // namespace keelhold::bench
