#include "history/segment_store.hpp"

namespace keelhold {
namespace {

Slice empty_slice(u32 index) {
  return {.index = index, .entries = std::make_shared<const Bytes>()};
}

}  // namespace

SegmentStore::SegmentStore(const Cluster& cluster, Runtime& runtime, Files& files, const Settings& settings,
                           RootOf root_of)
    : runtime_(runtime),
      settings_(settings),
      root_of_(std::move(root_of)),
      shelf_(std::make_shared<Shelf>(cluster, files)),
      scrub_pace_(settings.scrub_bytes_per_second),
      next_scrub_pass_(runtime.now() + shortest_scrub_pass) {
  if (const auto read = read_directory(files); !read) runtime_.halt(read.error());
  std::ranges::sort(unskimmed_);
  if (settings.check_within < 1s) return;
  const u64 needed = stored_.size() * layout().file_bytes / static_cast<u64>(settings.check_within / 1s);
  check_pace_ = Pace(std::max(needed, least_check_bytes_per_second));
}

Expected<> SegmentStore::read_directory(Files& files) {
  const auto names = files.list();
  KEELHOLD_TRY(names);
  for (const std::string& name : *names) {
    if (name.ends_with(partial_suffix) &&
        segment_number(name.substr(0, name.size() - partial_suffix.size()))) {
      std::ignore = files.remove(name);
    }
    dropped_below_ = std::max(dropped_below_, Shelf::dropped_below(name).value_or(0));
    const auto number = segment_number(name);
    if (!number || !settings_.range.contains(*number)) continue;
    stored_.insert(*number);
    present_.insert(*number);
    unchecked_.insert(*number);
    unskimmed_.push_back(*number);
  }
  // The last process may have died between a rename and its sync.
  return stored_.size() == 0 ? Expected<>{} : files.sync_names();
}

void SegmentStore::keep(SealedSegment segment) {
  const SegmentNumber number = segment.number;
  stored_.insert(number);
  present_.insert(number);
  unchecked_.erase(number);
  shelf_->stage(std::move(segment));
  runtime_.run(
      Queue::bulk_write, [shelf = shelf_, number] { return shelf->write_staged(number); },
      [this, number](const Expected<>& written) { on_written(number, written); });
}

void SegmentStore::adopt(SegmentNumber number, std::vector<SharedBytes> slices,
                         std::function<void(bool)> done) {
  auto check = [shelf = shelf_, number, root = root_of_(number).value(),
                slices = std::move(slices)]() mutable {
    return shelf->check(number, root, std::exchange(slices, {}));
  };
  check_then_write(number, std::move(check),
                   [done = std::move(done)](const Shelf::Checked& checked) { done(checked.entries_good); });
}

void SegmentStore::repair(SegmentNumber number, std::vector<DamagedCopy> copies, std::size_t liars,
                          std::function<void(bool)> done) {
  auto check = [shelf = shelf_, number, root = root_of_(number).value(), copies = std::move(copies),
                liars]() mutable { return shelf->check(number, root, std::exchange(copies, {}), liars); };
  check_then_write(number, std::move(check),
                   [done = std::move(done)](const Shelf::Checked& checked) { done(checked.entries_good); });
}

void SegmentStore::check_file(SegmentNumber number, const Digest& root) {
  ++file_checks_;
  auto check = [shelf = shelf_, number, root] { return shelf->check(number, root); };
  check_then_write(number, check, [this, number](const Shelf::Checked& checked) {
    --file_checks_;
    if (checked.entries_good || !may_be_intact(number)) return;
    held_.erase(number);
    if (checked.unreadable) return on_unreadable(number);
    runtime_.warn("segment {} is damaged or missing", number);
    stored_.erase(number);
    unchecked_.erase(number);
    unreadable_.erase(number);
    damaged_.insert(number);
  });
}

// One failure may be a passing fault. After a second it may be a bad sector, so the segment is fetched as
// well.
void SegmentStore::on_unreadable(SegmentNumber number) {
  if (unreadable_.contains(number)) return stored_.erase(number);
  runtime_.warn("segment {} cannot be read, and will be tried again", number);
  unreadable_.insert(number);
  next_reread_ = runtime_.now() + reread_interval;
}

void SegmentStore::reread(Time now) {
  if (now < next_reread_) return;
  next_reread_ = now + reread_interval;
  for (auto number = unreadable_.next_present(0); number; number = unreadable_.next_present(*number + 1))
    unchecked_.insert(*number);
}

// Every change to the directory goes through Queue::bulk_write, so that two never meet on one name.
void SegmentStore::check_then_write(SegmentNumber number, Check check,
                                    std::function<void(const Shelf::Checked&)> done) {
  auto on_checked = [this, number, done = std::move(done)](Shelf::Checked checked) {
    --hashing_;
    start_hashing();
    if (!checked.to_write) {
      if (checked.entries_good && may_be_intact(number)) hold(number);
      return done(checked);
    }
    if (stored_.contains(number)) damaged_.insert(number);
    held_.erase(number);
    runtime_.run(
        Queue::bulk_write,
        [shelf = shelf_, number, image = std::move(checked.to_write)]() mutable {
          return shelf->write(number, *std::exchange(image, nullptr));
        },
        [this, number, done](const Expected<>& written) {
          on_written(number, written);
          done({.entries_good = true});
        });
  };
  awaiting_hashing_.emplace_back([this, check = std::move(check), on_checked]() mutable {
    runtime_.run(Queue::bulk_read, std::move(check), on_checked);
  });
  start_hashing();
}

void SegmentStore::start_hashing() {
  for (; hashing_ < settings_.hashing_jobs && !awaiting_hashing_.empty(); awaiting_hashing_.pop_front()) {
    ++hashing_;
    awaiting_hashing_.front()();
  }
}

void SegmentStore::on_written(SegmentNumber number, const Expected<>& written) {
  if (!written) return runtime_.halt(written.error());
  hold(number);
}

void SegmentStore::hold(SegmentNumber number) {
  held_.insert(number);
  stored_.insert(number);
  present_.insert(number);
  unreadable_.erase(number);
  if (!damaged_.contains(number)) return;
  damaged_.erase(number);
  ++repaired_;
  runtime_.info("segment {} is repaired", number);
}

void SegmentStore::drop_below(SegmentNumber end) {
  const std::vector<SegmentRange> ranges = present_.take_below(end);
  if (ranges.empty() && end <= dropped_below_) return;
  for (NumberSet* set : {&held_, &stored_, &unchecked_, &damaged_, &unreadable_}) set->take_below(end);
  runtime_.submit(
      Queue::bulk_write,
      [shelf = shelf_, ranges, end, recorded = dropped_below_] { shelf->remove(ranges, end, recorded); },
      [] {});
  dropped_below_ = std::max(dropped_below_, end);
}

void SegmentStore::suspect(SegmentNumber number) {
  if (!held_.contains(number)) return;
  held_.erase(number);
  unchecked_.insert(number);
}

void SegmentStore::look_up(const Sought& sought, std::vector<SegmentNumber> unsearched,
                           std::function<void(Shelf::Findings)> done) {
  runtime_.run(
      settings_.look_up_queue,
      [shelf = shelf_, sought, unsearched = std::move(unsearched)] {
        return shelf->look_up(sought, unsearched);
      },
      [this, done = std::move(done)](Shelf::Findings findings) {
        const auto wrong = std::ranges::find_if(findings.found, [&](const Finding& finding) {
          const auto root = root_of_(finding.proven.position / layout().entries);
          return root && root != finding.root;
        });
        if (wrong != findings.found.end()) findings.unreadable = wrong->proven.position / layout().entries;
        findings.found.erase(wrong, findings.found.end());
        if (findings.unreadable) suspect(*findings.unreadable);
        done(std::move(findings));
      });
}

void SegmentStore::read_slice(SegmentNumber number, u32 index, std::function<void(Slice)> done) {
  KEELHOLD_ASSERT(index < layout().slices());
  runtime_.run(
      Queue::bulk_read, [shelf = shelf_, number, index] { return shelf->slice(number, index); },
      [this, number, index, done = std::move(done)](Expected<Slice> slice) {
        if (!slice) suspect(number);
        done(std::move(slice).value_or(empty_slice(index)));
      });
}

void SegmentStore::read_slice_as_is(SegmentNumber number, u32 index, std::function<void(Slice)> done) {
  runtime_.run(
      Queue::bulk_read,
      [shelf = shelf_, number, index] {
        return shelf->slice_as_is(number, index).value_or(empty_slice(index));
      },
      std::move(done));
}

// Newest first, since most resends are recent.
void SegmentStore::skim(Time now) {
  for (; skims_ < settings_.hashing_jobs && !unskimmed_.empty(); unskimmed_.pop_back()) {
    if (at_leisure_ && !check_pace_.allows(now)) return;
    if (at_leisure_) check_pace_.spend(now, layout().file_bytes);
    ++skims_;
    has_skimmed_ = true;
    runtime_.submit(
        Queue::bulk_read, [shelf = shelf_, number = unskimmed_.back()] { shelf->skim(number); },
        [this] { --skims_; });
  }
}

void SegmentStore::poll(SegmentNumber scrub_from) {
  const Time now = runtime_.now();
  skim(now);
  if (skims_ > 0 || !unskimmed_.empty()) return;
  Pace& pace = at_leisure_ ? scrub_pace_ : check_pace_;
  while (file_checks_ < settings_.hashing_jobs && pace.allows(now)) {
    const auto number = unchecked_.next_present(0);
    const auto root = number ? root_of_(*number) : std::nullopt;
    if (!root) break;
    unchecked_.erase(*number);
    pace.spend(now, layout().file_bytes);
    check_file(*number, *root);
  }
  if (file_checks_ > 0) return;
  if (pace.allows(now)) reread(now);
  if (has_skimmed_ && unchecked_.size() == 0) {
    has_skimmed_ = false;
    runtime_.submit(Queue::bulk_read, [shelf = shelf_] { shelf->forget_skimmed(); }, [] {});
  }
  if (check_pace_.allows(now)) scrub(scrub_from);
}

void SegmentStore::scrub(SegmentNumber from) {
  const Time now = runtime_.now();
  if (!scrub_next_ && now >= next_scrub_pass_) {
    scrub_next_ = from;
    next_scrub_pass_ = now + shortest_scrub_pass;
  }
  if (!scrub_next_ || !scrub_pace_.allows(now)) return;
  scrub_next_ = held_.next_present(std::max(*scrub_next_, from));
  if (!scrub_next_) return;
  scrub_pace_.spend(now, layout().file_bytes);
  if (const auto root = root_of_(*scrub_next_)) check_file(*scrub_next_, *root);
  ++*scrub_next_;
}

}  // namespace keelhold
