#pragma once

#include "base/hash.hpp"
#include "base/ids.hpp"

namespace keelhold {

// Stands for every block through `height`, in order. Unlike a header, it can be extended without executing.
struct BlockChain {
  Height height;
  Digest digest{};

  bool operator==(const BlockChain&) const = default;
};

// The digest of a BlockChain that is one block longer.
Digest extend_chain(const Digest& chain, const Digest& block);

}  // namespace keelhold
