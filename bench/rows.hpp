#pragma once

#include "protocol/genesis.hpp"

namespace keelhold::bench {

enum class Op : u32 { transfer, balance, statement, resend };

inline constexpr std::array<std::string_view, 4> op_names{"transfer", "balance", "statement", "resend"};

// One row of a trace.
struct Row {
  u64 at_us = 0;
  GatewayId gateway = 0;
  Op op = Op::transfer;
  u64 a = 0;
  u64 b = 0;
  Amount amount = 0;

  bool operator==(const Row&) const = default;
};

// Waits are reported for each Op, and apart from those for transfers that were sent together.
inline constexpr std::array<std::string_view, 5> kind_names{"transfer", "balance", "statement", "resend",
                                                            "batch"};

// Of rows that went out in one call.
inline std::size_t kind_of(std::span<const Row> call) {
  return call.size() > 1 ? op_names.size() : static_cast<std::size_t>(call.front().op);
}

// One of several machines that offer a load together.
struct Part {
  GatewayId index = 0;
  GatewayId count = 1;

  bool has(GatewayId gateway) const { return gateway % count == index; }
};

class RowSource {
 public:
  // A chunk holds at most about this many rows.
  static constexpr std::size_t chunk_rows = 8192;

  virtual ~RowSource() = default;

  // A trace's first line, and what it says.
  virtual std::string first_line() const = 0;
  virtual const Opening& opening() const = 0;
  // The next rows in order of time; none at the end.
  virtual Expected<std::vector<Row>> next_chunk() = 0;
};

}  // namespace keelhold::bench
