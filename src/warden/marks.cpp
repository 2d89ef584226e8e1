#include "warden/marks.hpp"

#include <limits>

#include "base/mirrored_file.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "marks";
constexpr std::size_t file_bytes_max = 1 * mib;
constexpr Duration save_beat = 1s;

struct SavedMark {
  Incarnation incarnation;
  VoteMark mark;
};

}  // namespace

Expected<> Marks::format(Files& files) {
  return write_mirrored(files, file_name, encode(std::vector<SavedMark>{}));
}

Expected<Marks> Marks::load(Runtime& runtime, Files& files, const WardenState& state) {
  const auto file = read_mirrored(files, file_name, file_bytes_max);
  if (is_unreadable(file)) return in_context("cannot read the warden's marks", file.error());
  const auto saved =
      file.and_then([](const Mirrored& read) { return decode<std::vector<SavedMark>>(read.contents); });
  Marks marks(runtime, files);
  marks.changed_ = !saved || file->needs_repair;
  if (!saved) {
    runtime.warn("the marks are lost, so a replica that is resumed on its present disk will not vote: {}",
                 saved.error().message);
    for (const ReplicaDisk& replica : state.replicas) {
      if (replica.disk.leased) marks.marks_[replica.disk.incarnation] = {std::numeric_limits<u64>::max()};
    }
    return marks;
  }
  if (file->needs_repair) runtime.warn("one copy of the marks is damaged, and is repaired from the other");
  for (const SavedMark& one : *saved) marks.marks_[one.incarnation] = one.mark;
  marks.copy_from(state);
  return marks;
}

void Marks::note(Incarnation incarnation, VoteMark mark) {
  if (mark <= of(incarnation)) return;
  marks_[incarnation] = mark;
  changed_ = true;
}

void Marks::copy_to(WardenState& state) const {
  for (ReplicaDisk& replica : state.replicas) replica.mark = of(replica.disk.incarnation);
}

void Marks::copy_from(const WardenState& state) {
  for (const ReplicaDisk& replica : state.replicas) note(replica.disk.incarnation, replica.mark);
}

VoteMark Marks::of(Incarnation incarnation) const {
  const auto found = marks_.find(incarnation);
  return found != marks_.end() ? found->second : VoteMark{};
}

void Marks::poll(const WardenState& state) {
  const Time now = runtime_.now();
  if (!changed_ || saving_ || now < next_save_) return;
  std::erase_if(marks_, [&](const auto& one) { return state.replica(one.first) == nullptr; });
  std::vector<SavedMark> saved;
  for (const auto& [incarnation, mark] : marks_) saved.push_back({incarnation, mark});
  changed_ = false;
  saving_ = true;
  next_save_ = now + save_beat;
  runtime_.run(
      Queue::bulk_write,
      [&files = files_, bytes = encode(saved)] { return write_mirrored(files, file_name, bytes); },
      [this](const Expected<>& outcome) {
        saving_ = false;
        if (!outcome) runtime_.halt(outcome.error());
      });
}

}  // namespace keelhold
