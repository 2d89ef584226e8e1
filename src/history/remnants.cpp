#include "history/remnants.hpp"

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>

#include "history/entries.hpp"
#include "history/lining_up.hpp"
#include "history/object.hpp"

namespace keelhold {
namespace {

// A try hashes up to 256 roots or entries.
constexpr std::size_t tries_with_all_seats = 1024;
constexpr std::size_t tries_without_some = 128;
// Every way to leave out up to two of seven seats.
constexpr std::size_t max_selections = 29;
// So many zeros in a row are a hole: hashes have none, and packed entries hardly any.
constexpr std::size_t min_hole_bytes = 8;
// Differences that lie closer together come from one piece of damage.
constexpr std::size_t min_agreement_bytes = 8;

using Test = std::function<bool(const Bytes&)>;

class Voter {
 public:
  explicit Voter(const Remnant& remnant) : remnant_(&remnant), is_hole_(remnant.bytes.size()) {
    std::size_t zeros = 0;
    for (std::size_t at = 0; at < size(); ++at) {
      zeros = remnant.bytes[at] == 0 ? zeros + 1 : 0;
      for (std::size_t back = 0; zeros >= min_hole_bytes && back < min_hole_bytes; ++back)
        is_hole_[at - back] = true;
    }
  }

  Seat seat() const { return remnant_->seat; }
  const Bytes& bytes() const { return remnant_->bytes; }
  std::size_t size() const { return remnant_->bytes.size(); }
  std::optional<u8> vote(std::size_t at) const {
    return at < size() && !is_hole_[at] ? std::optional(remnant_->bytes[at]) : std::nullopt;
  }

 private:
  const Remnant* remnant_;
  std::vector<bool> is_hole_;
};

using Voters = std::vector<const Voter*>;

// A stretch in which the copies differ.
struct Dispute {
  std::size_t first = 0;
  std::size_t end = 0;
  std::size_t weakest_vote = 0;
  std::vector<Bytes> versions;  // the vote's comes first
  std::size_t chosen = 0;
};

struct Tally {
  Bytes bytes;
  std::vector<Dispute> disputes;  // the closest first
};

std::size_t usual_size(const Voters& voters) {
  std::map<std::size_t, std::size_t> counts;
  for (const Voter* voter : voters) ++counts[voter->size()];
  return std::ranges::max_element(counts, {}, [](const auto& one) { return one.second; })->first;
}

void list_versions(const Voters& voters, const Bytes& voted, Dispute& dispute) {
  const ByteView stretch = ByteView(voted).subspan(dispute.first, dispute.end - dispute.first);
  dispute.versions.emplace_back(stretch.begin(), stretch.end());
  for (const Voter* voter : voters) {
    Bytes version;
    for (std::size_t at = dispute.first; at < dispute.end; ++at)
      version.push_back(voter->vote(at).value_or(voted[at]));
    if (std::ranges::count(dispute.versions, version) == 0) dispute.versions.push_back(std::move(version));
  }
}

// No dispute spans two units.
Tally count_votes(const Voters& voters, std::size_t unit_bytes) {
  Tally tally{Bytes(usual_size(voters))};
  Bytes votes;
  for (std::size_t at = 0; at < tally.bytes.size(); ++at) {
    votes.clear();
    for (const Voter* voter : voters) {
      if (const auto vote = voter->vote(at)) votes.push_back(*vote);
    }
    if (votes.empty()) continue;
    const auto support = [&](u8 value) { return static_cast<std::size_t>(std::ranges::count(votes, value)); };
    tally.bytes[at] = votes.front();
    if (support(votes.front()) == votes.size()) continue;
    tally.bytes[at] = std::ranges::max(votes, {}, support);
    if (tally.disputes.empty() || at >= tally.disputes.back().end + min_agreement_bytes ||
        at / unit_bytes != tally.disputes.back().first / unit_bytes)
      tally.disputes.push_back({.first = at, .weakest_vote = votes.size()});
    Dispute& dispute = tally.disputes.back();
    dispute.end = at + 1;
    dispute.weakest_vote = std::min(dispute.weakest_vote, support(tally.bytes[at]));
  }
  for (Dispute& dispute : tally.disputes) list_versions(voters, tally.bytes, dispute);
  std::ranges::sort(tally.disputes, {},
                    [](const Dispute& one) { return std::pair(one.weakest_vote, one.first); });
  return tally;
}

// Counts through the versions as an odometer does. False once all have been seen.
bool choose_next(Tally& tally) {
  for (Dispute& dispute : tally.disputes) {
    dispute.chosen = (dispute.chosen + 1) % dispute.versions.size();
    std::ranges::copy(dispute.versions[dispute.chosen], &tally.bytes[dispute.first]);
    if (dispute.chosen != 0) return true;
  }
  return false;
}

bool search_among(const Voters& voters, std::size_t unit_bytes, std::size_t tries, const Test& is_true) {
  Tally tally = count_votes(voters, unit_bytes);
  while (!is_true(tally.bytes)) {
    if (--tries == 0 || !choose_next(tally)) return false;
  }
  return true;
}

// Calls `search` with all seats' remnants, and then without some seats', until it succeeds.
bool search_selections(std::span<const Remnant> remnants,
                       const std::function<bool(const Voters&, std::size_t tries)>& search) {
  const std::vector<Voter> all(remnants.begin(), remnants.end());
  std::map<Seat, std::size_t> places;
  for (const Voter& voter : all) places.try_emplace(voter.seat(), places.size());
  std::size_t selections = 0;
  for (std::size_t count = 0; count < places.size(); ++count) {
    std::vector<u8> is_left_out(places.size());
    std::fill_n(is_left_out.begin(), count, 1);
    for (bool has_more = true; has_more && selections++ < max_selections;) {
      Voters voters;
      for (const Voter& voter : all) {
        if (is_left_out[places[voter.seat()]] == 0) voters.push_back(&voter);
      }
      if (search(voters, count == 0 ? tries_with_all_seats : tries_without_some)) return true;
      has_more = std::ranges::prev_permutation(is_left_out).found;
    }
  }
  return false;
}

bool search(std::span<const Remnant> remnants, std::size_t unit_bytes, const Test& is_true) {
  return search_selections(remnants, [&](const Voters& voters, std::size_t tries) {
    return search_among(voters, unit_bytes, tries, is_true);
  });
}

// Every second list of each seat.
std::vector<std::vector<Digest>> roots_of_intact_chunks(const Voters& voters, std::size_t count) {
  std::vector<std::vector<Digest>> lists;
  std::map<Seat, std::size_t> seen;
  for (const Voter* voter : voters) {
    if (++seen[voter->seat()] % 2 == 0 && voter->size() == count * sizeof(Digest))
      std::memcpy(lists.emplace_back(count).data(), voter->bytes().data(), voter->size());
  }
  return lists;
}

}  // namespace

std::optional<std::vector<Digest>> mend_roots(TreeShape shape, const TreeNode& node,
                                              std::span<const Remnant> remnants) {
  std::vector<Digest> roots(shape.children(node.id.level));
  const bool is_found = search(remnants, sizeof(Digest), [&](const Bytes& bytes) {
    if (bytes.size() != roots.size() * sizeof(Digest)) return false;
    std::memcpy(roots.data(), bytes.data(), bytes.size());
    return root_over(roots) == node.root;
  });
  const auto lines_up = [&](const Voters& voters, std::size_t tries) {
    return line_up(roots_of_intact_chunks(voters, roots.size()), roots.size(), tries,
                   [&](const std::vector<Digest>& order) {
                     roots = order;
                     return root_over(roots) == node.root;
                   });
  };
  if (is_found || (node.id.level == 0 && search_selections(remnants, lines_up))) return roots;
  return std::nullopt;
}

bool place_chunk(std::span<const Digest> roots, const std::optional<Digest>& root, const Bytes& chunk,
                 std::span<Bytes> chunks) {
  bool has_place = false;
  for (std::size_t index = 0; index < roots.size(); ++index) {
    if (roots[index] != root) continue;
    has_place = true;
    if (chunks[index].empty()) chunks[index] = chunk;
  }
  return has_place;
}

std::optional<Bytes> mend_chunk(TreeShape shape, const Digest& root, std::span<const Remnant> remnants) {
  std::optional<Bytes> entries;
  const bool is_found = search(remnants, max_packed_chunk_bytes(shape), [&](const Bytes& packed) {
    entries = unpack_chunk(shape, packed);
    return entries && root_of_chunk(shape, *entries) == root;
  });
  return is_found ? entries : std::nullopt;
}

}  // namespace keelhold
