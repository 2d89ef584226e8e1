#include "history/lining_up.hpp"

#include <algorithm>
#include <map>
#include <optional>

namespace keelhold {
namespace {

class Search {
 public:
  Search(std::span<const std::vector<Digest>> lists, std::size_t tries,
         const std::function<bool(const std::vector<Digest>&)>& is_true)
      : lists_(lists), tries_(tries), is_true_(is_true) {
    for (const std::vector<Digest>& list : lists) {
      for (const Digest& root : list) ++mentions_[root];
    }
    mentions_.erase(Digest{});
  }

  bool run(std::size_t count) { return mentions_.size() == count && extend(Cursors(lists_.size())); }

 private:
  // How far a list has been used.
  struct Cursor {
    std::size_t next = 0;    // the place after its last root in the order
    std::size_t length = 0;  // of the order, up to that root
  };
  using Cursors = std::vector<Cursor>;

  std::size_t place_of_next_root(std::size_t list, Cursor cursor) const {
    while (cursor.next < lists_[list].size() && lists_[list][cursor.next] == Digest{}) ++cursor.next;
    return cursor.next;
  }

  // The roots that may come next, by the place that their lists suggest.
  std::multimap<std::size_t, Digest> candidates(const Cursors& cursors) const {
    struct Head {
      std::size_t lists = 0;
      std::size_t estimate = 0;
    };
    std::map<Digest, Head> heads;
    std::optional<Digest> neighbour;
    for (std::size_t list = 0; list < lists_.size(); ++list) {
      const Cursor& cursor = cursors[list];
      const std::size_t place = place_of_next_root(list, cursor);
      if (place == lists_[list].size()) continue;
      Head& head = heads[lists_[list][place]];
      ++head.lists;
      head.estimate = std::max(head.estimate, cursor.length + place - cursor.next);
      if (place == cursor.next && place > 0) neighbour = lists_[list][place];
    }
    std::multimap<std::size_t, Digest> found;
    for (const auto& [root, head] : heads) {
      if (head.lists == mentions_.at(root) && root == neighbour.value_or(root))
        found.emplace(head.estimate, root);
    }
    return found;
  }

  bool extend(const Cursors& cursors) {
    const std::multimap<std::size_t, Digest> roots = candidates(cursors);
    if (roots.empty()) {
      --tries_;
      return order_.size() == mentions_.size() && is_true_(order_);
    }
    for (const auto& [estimate, root] : roots) {
      order_.push_back(root);
      Cursors after = cursors;
      for (std::size_t list = 0; list < lists_.size(); ++list) {
        const std::size_t place = place_of_next_root(list, cursors[list]);
        if (place < lists_[list].size() && lists_[list][place] == root)
          after[list] = {place + 1, order_.size()};
      }
      if (extend(after)) return true;
      order_.pop_back();
      if (tries_ == 0) break;
    }
    return false;
  }

  std::span<const std::vector<Digest>> lists_;
  std::size_t tries_;
  const std::function<bool(const std::vector<Digest>&)>& is_true_;
  std::map<Digest, std::size_t> mentions_;
  std::vector<Digest> order_;
};

}  // namespace

bool line_up(std::span<const std::vector<Digest>> lists, std::size_t count, std::size_t tries,
             const std::function<bool(const std::vector<Digest>&)>& is_true) {
  return tries > 0 && Search(lists, tries, is_true).run(count);
}

}  // namespace keelhold
