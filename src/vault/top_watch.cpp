#include "vault/top_watch.hpp"

namespace keelhold {
namespace {

constexpr Duration gap_for_news = 50ms;
constexpr Duration gap_for_leases = 250ms;
// A header whose leases end this soon might not last through a download.
constexpr Duration lease_margin = 2s;

}  // namespace

void TopWatch::on_top(PeerId peer, const JournalTop& top) {
  const auto asked = asked_.find(peer);
  if (asked == asked_.end() || !std::exchange(asked->second.is_open, false)) return;
  const BlockHeader& header = top.attested.header;
  const TreeShape shape = tree_.shape();
  const SegmentNumber sealed = header.journal_size >> shape.segment_bits();
  Time until = never;
  for (const Endorsement& one : top.attested.endorsements) until = std::min(until, one.lease.terms.expires);
  if (top_ && std::pair(sealed, until) <= std::pair(tree_.sealed(), live_until_)) return;

  auto pages = OpenPages::restore(shape, sealed, top.open_roots);
  const bool has_tail = header.journal_size % shape.segment_entries() != 0;
  if (!pages || top.tail_root.has_value() != has_tail || pages->root(top.tail_root) != header.journal_root)
    return;
  if (!verifier_.attests(top.attested.endorsements, digest_of(header), verifier_.cluster().weak_quorum(),
                         runtime_.now())) {
    return;
  }
  tree_.advance_to(std::move(*pages));
  top_ = top;
  live_until_ = until;
}

Time TopWatch::poll() {
  const Time now = runtime_.now();
  std::erase_if(asked_, [&](const auto& one) { return neighbours_.find(one.first) == nullptr; });
  Time wake = never;
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    const bool has_news = neighbour.sealed && (!top_ || *neighbour.sealed > tree_.sealed());
    if (!has_news && (!neighbour.sealed || now + lease_margin < live_until_)) continue;
    Asked& asked = asked_[peer];
    if (now >= asked.again_at) {
      asked = {now + (has_news ? gap_for_news : gap_for_leases), true};
      peers_.send_to(peer, HistoryMessage{FetchTop{}});
    }
    wake = std::min(wake, asked.again_at);
  }
  return wake;
}

}  // namespace keelhold
