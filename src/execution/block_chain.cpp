#include "execution/block_chain.hpp"

namespace keelhold {
namespace {

struct ChainLink {
  static constexpr std::string_view domain = "keelhold/block-chain";

  Digest chain{};
  Digest block{};
};

}  // namespace

Digest extend_chain(const Digest& chain, const Digest& block) {
  return digest_of(ChainLink{chain, block});
}

}  // namespace keelhold
