#include "warden/marks.hpp"

#include <limits>

#include "base/mirrored_file.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "marks";
constexpr std::size_t file_bytes_max = 1 * mib;
constexpr Duration save_beat = 1s;
constexpr VoteMark unreachable{std::numeric_limits<u64>::max()};

struct SavedMark {
  Incarnation incarnation;
  VoteMark mark;
};

struct SavedMarks {
  std::vector<SavedMark> marks;
  bool in_doubt = false;
};

}  // namespace

Expected<> Marks::format(Files& files) {
  return write_mirrored(files, file_name, encode(SavedMarks{}));
}

Expected<Marks> Marks::load(Runtime& runtime, Files& files, const WardenState& state) {
  const auto file = read_mirrored(files, file_name, file_bytes_max);
  if (is_unreadable(file)) return in_context("cannot read the warden's marks", file.error());
  const auto saved = file.and_then([](const Mirrored& read) { return decode<SavedMarks>(read.contents); });
  Marks marks(runtime, files);
  marks.changed_ = saved && file->needs_repair;
  if (!saved) {
    runtime.warn("the marks are lost, so a replica that is resumed on its present disk will not vote: {}",
                 saved.error().message);
    marks.doubt();
    return marks;
  }
  if (file->needs_repair) runtime.warn("one copy of the marks is damaged, and is repaired from the other");
  for (const SavedMark& one : saved->marks) marks.marks_[one.incarnation] = one.mark;
  marks.in_doubt_ = marks.is_doubt_saved_ = saved->in_doubt;
  for (const ReplicaDisk& replica : state.replicas) marks.note(replica.disk.incarnation, replica.mark);
  return marks;
}

void Marks::note(Incarnation incarnation, VoteMark mark) {
  if (mark <= of(incarnation)) return;
  marks_[incarnation] = mark;
  changed_ = true;
}

void Marks::regain(Incarnation incarnation, VoteMark mark) {
  if (of(incarnation) != unreachable) return;
  marks_[incarnation] = mark;
  changed_ = true;
}

void Marks::copy_to(WardenState& state) const {
  for (ReplicaDisk& replica : state.replicas) replica.mark = of(replica.disk.incarnation);
}

VoteMark Marks::of(Incarnation incarnation) const {
  const auto found = marks_.find(incarnation);
  return found != marks_.end() ? found->second : VoteMark{};
}

void Marks::doubt() {
  if (in_doubt_) return;
  in_doubt_ = changed_ = true;
  next_save_ = {};
}

void Marks::settle(const WardenState& saved) {
  std::erase_if(marks_, [&](const auto& one) { return saved.replica(one.first) == nullptr; });
  if (!in_doubt_) return;
  for (const ReplicaDisk& replica : saved.replicas) {
    if (replica.disk.leased) note(replica.disk.incarnation, unreachable);
  }
  in_doubt_ = is_doubt_saved_ = false;
  changed_ = true;
}

void Marks::poll() {
  const Time now = runtime_.now();
  if (!changed_ || saving_ || now < next_save_) return;
  SavedMarks saved{.in_doubt = in_doubt_};
  for (const auto& [incarnation, mark] : marks_) saved.marks.push_back({incarnation, mark});
  changed_ = false;
  saving_ = true;
  next_save_ = now + save_beat;
  runtime_.run(
      Queue::bulk_write,
      [&files = files_, bytes = encode(saved)] { return write_mirrored(files, file_name, bytes); },
      [this, had_doubt = in_doubt_](const Expected<>& outcome) {
        saving_ = false;
        if (!outcome) return runtime_.halt(outcome.error());
        is_doubt_saved_ = had_doubt && in_doubt_;
      });
}

}  // namespace keelhold
