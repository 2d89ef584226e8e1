#include "storage/checkpoints.hpp"

#include <ranges>

#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

constexpr Duration longest_writing_time = 3s;
constexpr Duration longest_piece_gap = 20ms;
constexpr std::size_t usual_page_bytes = 4 * kib;

std::string file_name(Height height) {
  return numbered_name(checkpoint_prefix, height.value);
}

}  // namespace

Expected<std::optional<StateMachine>> Checkpoints::read() {
  const auto heights = list_numbered(files_, checkpoint_prefix);
  KEELHOLD_TRY(heights);
  std::optional<StateMachine> newest;
  for (auto number = heights->rbegin(); number != heights->rend(); ++number) {
    const Height height{*number};
    auto& file = on_disk_[height];
    const auto usable = [&]() -> Expected<> {
      auto opened = CheckpointFile::open(files_, height);
      KEELHOLD_TRY(opened);
      file = std::make_shared<const CheckpointFile>(std::move(*opened));
      if (newest) return {};
      const auto pages = file->read_pages();
      KEELHOLD_TRY(pages);
      auto state = StateMachine::restore(cluster_, *pages);
      if (!state) return from_other_release(file_name(height));
      if (state->height() != height) file.reset();  // intact, but not worth offering
      if (!file) return failure("it is of another height");
      newest.emplace(std::move(*state));
      return {};
    }();
    if (is_from_other_release(usable)) return tl::unexpected(usable.error());
    if (!usable) bad_files_.add(file_name(height), usable.error());
  }
  return newest;
}

void Checkpoints::on_damaged(Height height, const Error& error) {
  if (on_disk_.contains(height)) bad_files_.add(file_name(height), error);
}

bool Checkpoints::is_bad(Height height) const {
  return bad_files_.contains(file_name(height));
}

void Checkpoints::save(Height height, Snapshot pages, LogMark logged) {
  // It must be finished well before the next, which will probably take as long to come as this one did.
  const Time now = runtime_.now();
  const Duration writing_time = std::min((now - std::exchange(frozen_at_, now)) / 3, longest_writing_time);
  const auto pieces = static_cast<Duration::rep>(1 + pages.size() * usual_page_bytes / piece_bytes);
  frozen_.push_back({std::make_shared<CheckpointFile::Writer>(files_, height, std::move(pages)), logged,
                     std::min(writing_time / pieces, longest_piece_gap)});
}

Time Checkpoints::poll(LogMark synced) {
  if (writing_ || frozen_.empty() || frozen_.front().logged > synced) return never;
  if (!is_congested() && runtime_.now() < next_piece_at_) return next_piece_at_;
  next_piece_at_ = runtime_.now() + frozen_.front().piece_gap;
  write_piece();
  return never;
}

void Checkpoints::write_piece() {
  writing_ = true;
  runtime_.run(
      Queue::bulk_write, [writer = frozen_.front().writer] { return writer->write_piece(); },
      [this](Expected<std::optional<CheckpointFile>> file) {
        if (!file) return runtime_.halt({"cannot write a checkpoint: " + file.error().message});
        writing_ = false;
        if (!*file) return;
        frozen_.pop_front();
        add(std::move(**file));
      });
}

void Checkpoints::install(Height height, Snapshot pages, std::function<void(StateMachine)> done) {
  using Installed = std::pair<StateMachine, CheckpointFile>;
  runtime_.run(
      Queue::bulk_write,
      [&cluster = cluster_, &files = files_, height,
       pages = std::move(pages)]() mutable -> Expected<Installed> {
        const Snapshot taken = std::exchange(pages, {});
        auto state = StateMachine::restore(cluster, taken);
        KEELHOLD_TRY(state);
        auto file = CheckpointFile::write(files, height, taken);
        KEELHOLD_TRY(file);
        return Installed(std::move(*state), std::move(*file));
      },
      [this, done = std::move(done)](Expected<Installed> installed) {
        if (!installed) return runtime_.halt({"cannot install a checkpoint: " + installed.error().message});
        add(std::move(installed->second));
        done(std::move(installed->first));
      });
}

void Checkpoints::add(CheckpointFile file) {
  const Height height = file.name().height;
  bad_files_.erase(file_name(height));
  on_disk_[height] = std::make_shared<const CheckpointFile>(std::move(file));
}

void Checkpoints::remove(Height height, std::shared_ptr<const CheckpointFile> file) {
  runtime_.submit(
      Queue::bulk_write,
      [&files = files_, height, file = std::move(file)]() mutable {
        (void)files.remove(file_name(height));  // a leftover only takes room
        file.reset();
      },
      [] {});
}

std::vector<CheckpointName> Checkpoints::names() const {
  std::vector<CheckpointName> names;
  std::size_t intact = 0;
  for (const auto& [height, file] : on_disk_ | std::views::reverse) {
    if (intact == kept || names.size() == offered_max) break;
    if (file) names.push_back(file->name());
    if (!is_bad(height)) ++intact;
  }
  return names;
}

std::shared_ptr<const CheckpointFile> Checkpoints::find(const CheckpointName& name) const {
  const auto found = on_disk_.find(name.height);
  const bool is_held = found != on_disk_.end() && found->second && found->second->name() == name;
  return is_held ? found->second : nullptr;
}

Height Checkpoints::prune(std::optional<Height> in_use) {
  auto intact = static_cast<std::size_t>(
      std::ranges::count_if(on_disk_, [&](const auto& one) { return !is_bad(one.first); }));
  while (intact > kept) {
    const bool is_in_use = in_use && *in_use < std::next(on_disk_.begin())->first;
    if (is_in_use && intact <= kept_for_peers) break;
    auto oldest = on_disk_.extract(on_disk_.begin());
    if (is_bad(oldest.key())) continue;
    --intact;
    remove(oldest.key(), std::move(oldest.mapped()));
  }
  return on_disk_.empty() ? Height{} : on_disk_.begin()->first;
}

}  // namespace keelhold
