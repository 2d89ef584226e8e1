#include "client/core/tagger.hpp"

namespace keelhold {

void Tagger::address(std::span<const PublicKey> members) {
  if (members.size() != cluster_.seats()) return;
  members_.resize(members.size());
  previous_.resize(members.size());
  for (std::size_t seat = 0; seat < members.size(); ++seat) {
    const PublicKey& replica = members[seat];
    if (replica == members_[seat].replica || replica == PublicKey{}) continue;
    std::swap(members_[seat], previous_[seat]);
    if (replica == members_[seat].replica) continue;
    members_[seat] = {replica, derive_tag_key(cluster_, key_, replica).value_or(TagKey{})};
  }
}

std::vector<Tag> Tagger::tags(const Digest& order) const {
  std::vector<Tag> tags;
  tags.reserve(members_.size());
  for (const Member& member : members_) tags.push_back(tag_of(member.key, order));
  return tags;
}

}  // namespace keelhold
