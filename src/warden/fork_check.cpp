#include "warden/fork_check.hpp"

namespace keelhold {
namespace {

constexpr Duration ask_interval = 250ms;
// For history to answer, before a bay that a rebuild needs is freed by setting its disk aside.
constexpr Duration proof_timeout = 30s;

}  // namespace

void ForkCheck::on_answer(const JournalRun& run) {
  for (auto& [place, inquiry] : inquiries_) {
    if (inquiry.check) inquiry.check->on_answer(run);
  }
}

void ForkCheck::decide(bool lacks_host) {
  const std::optional<BlockHeader>& header = watch_.header();
  if (!header) return;
  WardenState::for_each_disk(state_, [&](Disk& disk) {
    const std::optional<DiskMark> mark = pool_.unproven_mark(disk);
    if (!mark) return;
    Inquiry& inquiry = inquiries_[disk.place];
    if (inquiry.mark != *mark) inquiry = {*mark, ++last_query_};
    const std::optional<bool> verdict = is_continued(inquiry, *header, lacks_host);
    if (!verdict) return;
    if (!*verdict) {
      runtime_.warn("the journal is not shown to continue the {} entries on the disk of {}", mark->size,
                    settings_.hosts[disk.place.host].name);
    }
    pool_.finish_wipe(disk, *verdict);
    inquiries_.erase(disk.place);
  });
}

// No proof can come from a segment that is lost. A vault's word for that counts only as far as an operator
// has accepted its store, which the host says.
bool ForkCheck::is_given_up(SegmentNumber segment) const {
  const TreeShape shape(cluster_);
  bool is_found = false;
  WardenState::for_each_disk(state_, [&](const Disk& disk) {
    const VaultReport* vault = pool_.vault_report(disk);
    const AgentReport* host = pool_.report(disk.place.host);
    if (vault == nullptr || host == nullptr || host->store.accepted_below <= segment) return;
    for (const NodeId lost : vault->lost)
      is_found = is_found || (shape.is_valid(lost) && shape.contains(lost, {0, segment}));
  });
  return is_found;
}

std::optional<bool> ForkCheck::is_continued(Inquiry& inquiry, const BlockHeader& header, bool lacks_host) {
  const DiskMark& mark = inquiry.mark;
  const Time now = runtime_.now();
  // A warden with an old state takes the bay for an earlier disk's. This one has the seat's votes.
  if (mark.incarnation == header.roster[settings_.seat] && mark.incarnation != state_.vacancy &&
      state_.replica(mark.incarnation) == nullptr && !(lacks_host && watch_.others_can_commit()))
    return std::nullopt;
  if (!inquiry.check) {
    if (mark.size > header.journal_size) {
      if (!inquiry.read) inquiry.read = watch_.read_ledger();
      if (!watch_.has_read(*inquiry.read)) return std::nullopt;
    }
    inquiry.check.emplace(mark, header);
    inquiry.began = now;
  }
  if (const auto verdict = inquiry.check->is_consistent()) return verdict;
  if (is_given_up(mark.size / cluster_.segment_entries())) return true;
  if (!watch_.can_commit()) inquiry.began = now;
  if (lacks_host && now > inquiry.began + proof_timeout) return false;
  if (now >= inquiry.ask_at) {
    inquiry.ask_at = now + ask_interval;
    ReadJournal question = inquiry.check->question(inquiry.query);
    question.signature = cluster_.sign(key_, query_digest(question));
    watch_.send_to_doors(question);
  }
  return std::nullopt;
}

}  // namespace keelhold
