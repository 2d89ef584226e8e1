#include "warden/marks.hpp"

#include <limits>
#include <utility>

#include "base/mirrored_file.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "marks";
constexpr std::size_t file_bytes_max = 1 * mib;
constexpr Duration save_beat = 1s;
constexpr VoteMark unreachable{std::numeric_limits<u64>::max()};

struct SavedMarks {
  std::vector<BayMark> marks;
  bool in_doubt = false;
};

struct ReportedMarks {
  static constexpr std::string_view domain = "keelhold/warden-marks";

  Seat seat = 0;
  Term term = 0;
  std::vector<BayMark> marks;
};

Digest subject_of(const MarksRecord& record) {
  return digest_of(ReportedMarks{record.seat, record.term, record.marks});
}

}  // namespace

Expected<> Marks::format(Files& files) {
  return write_mirrored(files, file_name, encode(SavedMarks{}));
}

Expected<Marks> Marks::load(Runtime& runtime, Files& files) {
  const auto file = read_mirrored(files, file_name, file_bytes_max);
  if (is_unreadable(file)) return in_context("cannot read the warden's marks", file.error());
  const auto saved = file.and_then([](const Mirrored& read) { return decode<SavedMarks>(read.contents); });
  Marks marks(runtime, files);
  marks.changed_ = saved && file->needs_repair;
  if (!saved) {
    runtime.warn("the marks are lost, and must come from the agents: {}", saved.error().message);
    marks.doubt();
    return marks;
  }
  if (file->needs_repair) runtime.warn("one copy of the marks is damaged, and is repaired from the other");
  for (const BayMark& one : saved->marks) marks.marks_[{one.host, one.bay}] = one;
  marks.in_doubt_ = marks.is_doubt_saved_ = saved->in_doubt;
  return marks;
}

void Marks::note(const Disk& disk, VoteMark mark) {
  if (mark != VoteMark{}) note({disk.place.host, disk.place.bay, disk.incarnation, mark});
}

void Marks::note(const BayMark& mark) {
  const auto [known, is_new] = marks_.try_emplace({mark.host, mark.bay}, mark);
  if (!is_new && known->second.covers(mark)) return;
  known->second = mark;
  changed_ = true;
}

void Marks::copy_from(const WardenState& state) {
  for (const ReplicaDisk& replica : state.replicas) note(replica.disk, replica.mark);
}

void Marks::copy_to(WardenState& state) const {
  for (ReplicaDisk& replica : state.replicas) replica.mark = of(replica.disk);
}

VoteMark Marks::of(const Disk& disk) const {
  const auto found = marks_.find(disk.place);
  if (found == marks_.end() || found->second.incarnation < disk.incarnation) return {};
  // If a later disk has been in its bay, this one was wiped, and the state that names it is an old one.
  return found->second.incarnation == disk.incarnation ? found->second.mark : unreachable;
}

std::vector<BayMark> Marks::all() const {
  std::vector<BayMark> all;
  all.reserve(marks_.size());
  for (const auto& [place, mark] : marks_) all.push_back(mark);
  return all;
}

void Marks::doubt() {
  if (in_doubt_) return;
  in_doubt_ = changed_ = true;
  next_save_ = {};
}

void Marks::end_doubt() {
  in_doubt_ = is_doubt_saved_ = false;
  changed_ = true;
}

void Marks::give_up(const Disk& disk) {
  note(disk, unreachable);
}

bool Marks::is_given_up(const Disk& disk) const {
  return of(disk) == unreachable;
}

bool Marks::poll() {
  const Time now = runtime_.now();
  if (!changed_ || saving_ || now < next_save_) return false;
  changed_ = false;
  saving_ = true;
  next_save_ = now + save_beat;
  runtime_.run(
      Queue::bulk_write,
      [&files = files_, bytes = encode(SavedMarks{all(), in_doubt_})] {
        return write_mirrored(files, file_name, bytes);
      },
      [this, had_doubt = in_doubt_](const Expected<>& outcome) {
        saving_ = false;
        if (!outcome) return runtime_.halt(outcome.error());
        is_doubt_saved_ = had_doubt && in_doubt_;
      });
  return true;
}

MarkCopies::MarkCopies(const Cluster& cluster, const WardenSettings& settings, const SigningKey& key,
                       Runtime& runtime, WardenLinks& links, Marks& marks)
    : cluster_(cluster),
      key_(key),
      runtime_(runtime),
      links_(links),
      marks_(marks),
      seat_(settings.seat),
      copies_(settings.hosts.size()) {}

void MarkCopies::on_report(HostId host, const MarksRecord& record) {
  if (host >= copies_.size() || copies_[host].record == record) return;
  const bool is_own =
      record == signed_ || cluster_.verify(key_.public_key(), subject_of(record), record.signature);
  copies_[host] = {record, is_own};
  if (!is_own) return;
  for (const BayMark& mark : record.marks) marks_.note(mark);
}

bool MarkCopies::have_all_reported() const {
  return std::ranges::all_of(copies_, [](const Copy& copy) { return copy.record.has_value(); });
}

void MarkCopies::on_sure() {
  if (!std::exchange(is_sure_, true)) next_send_ = {};
}

void MarkCopies::poll(Term term, bool at_once) {
  if (!at_once && runtime_.now() < next_send_) return;
  next_send_ = runtime_.now() + save_beat;
  if (std::vector<BayMark> marks = marks_.all(); !signed_ || signed_->marks != marks) {
    signed_ = {seat_, term, std::move(marks)};
    signed_->signature = cluster_.sign(key_, subject_of(*signed_));
  }
  for (HostId host = 0; host < static_cast<HostId>(copies_.size()); ++host) {
    const Copy& copy = copies_[host];
    if (copy.record && copy.record != signed_ && (is_sure_ || copy.is_own))
      links_.send_to_agent(host, *signed_);
  }
}

}  // namespace keelhold
