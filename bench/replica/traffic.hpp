#pragma once

#include <deque>
#include <random>

#include "bench/replica/modes.hpp"

namespace keelhold::replica_bench {

struct FullBlock {
  Block block;
  std::vector<SharedBatch> batches;  // by lane
};

// Like bench's `mixed`: single transfers, a tenth of the calls from one gateway in 500, a fifth of the
// credits to 16 accounts, and 6% reads. A gateway's `read_to` is its last id that was answered `answer_lag`
// ago.
class Traffic {
 public:
  Traffic(const Options& options, const StateMachine& machine);

  FullBlock next();

 private:
  struct Book {
    PublicKey key{};
    TransferId last_id = 0;
    TransferId read_to = 0;
  };

  u64 below(u64 bound) { return random_() % bound; }

  template <class Array>
  Array noise() {
    std::array<u64, sizeof(Array) / sizeof(u64)> words;
    std::ranges::generate(words, std::ref(random_));
    return std::bit_cast<Array>(words);
  }

  Request request(GatewayId gateway);

  const Options& options_;
  Tips tips_;
  Height height_;
  Time time_;
  std::mt19937_64 random_;
  std::vector<Book> books_;
  std::deque<std::pair<Time, GatewayId>> answers_;
};

std::vector<SharedBatch> in_order(const Cluster& cluster, const Chain& chain, const FullBlock& full);

}  // namespace keelhold::replica_bench
