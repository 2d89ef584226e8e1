#pragma once

#include "protocol/tags.hpp"

namespace keelhold {

// A gateway's side of protocol/tags.hpp. It takes the replicas' keys on its door's word: a false key only
// earns that door's requests a slower check.
class Tagger {
 public:
  Tagger(const Cluster& cluster, const SigningKey& key) : cluster_(cluster), key_(key) {}

  void address(std::span<const PublicKey> members);
  std::vector<Tag> tags(const Digest& order) const;

 private:
  struct Member {
    PublicKey replica{};
    TagKey key{};
  };

  const Cluster& cluster_;
  const SigningKey& key_;
  std::vector<Member> members_;  // by seat
  // A warm door's list is as old as its last answer, so a change of door goes back to these for a moment.
  std::vector<Member> previous_;
};

}  // namespace keelhold
