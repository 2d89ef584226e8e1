#pragma once

#include <vector>

#include "formats.hpp"

namespace checker {

// The test ledger, as simply as it can be said. Money only ever moves from one account to another, so a
// cluster that agrees with this model has conserved it.
class Model {
 public:
  explicit Model(const Shape& shape);

  // Call before the replay. Only as much of an account's past is kept as some statement will need.
  void remember_newest(uint64_t account, uint64_t entries);

  Outcome settle(uint64_t position, const Transfer& transfer);
  Outcome read_outcome(uint64_t gateway, uint64_t account) const;
  uint64_t balance(uint64_t account) const { return balances_[account]; }
  ListDigest statement(uint64_t account, uint64_t entries) const;

 private:
  struct Past {
    uint64_t needed = 0;
    std::vector<uint64_t> positions;
  };

  void note(uint64_t account, uint64_t position);

  Shape shape_;
  std::vector<uint64_t> balances_;
  std::vector<Past> pasts_;
};

}  // namespace checker
