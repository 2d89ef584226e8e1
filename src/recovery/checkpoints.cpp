#include "recovery/checkpoints.hpp"

#include "recovery/numbered_files.hpp"

namespace keelhold {
namespace {

constexpr Duration longest_writing_time = 3s;
constexpr Duration longest_piece_gap = 20ms;
constexpr std::size_t usual_page_bytes = 4 * kib;

}  // namespace

std::optional<StateMachine> Checkpoints::read() {
  std::optional<StateMachine> newest;
  const std::vector<u64> heights = list_numbered(files_, checkpoint_prefix).value_or(std::vector<u64>{});
  for (auto number = heights.rbegin(); number != heights.rend(); ++number) {
    const Height height{*number};
    const auto usable = [&]() -> Expected<> {
      auto file = CheckpointFile::open(files_, height);
      KEELHOLD_TRY(file);
      if (!newest) {
        const auto pages = file->read_pages();
        KEELHOLD_TRY(pages);
        auto state = StateMachine::restore(cluster_, *pages);
        KEELHOLD_TRY(state);
        if (state->height() != height) return failure("it is of another height");
        newest.emplace(std::move(*state));
      }
      add(std::move(*file));
      return {};
    }();
    if (usable) continue;
    runtime_.warn("dropping checkpoint {}: {}", height, usable.error().message);
    remove(height, nullptr);
  }
  return newest;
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
  on_disk_[height] = std::make_shared<const CheckpointFile>(std::move(file));
}

void Checkpoints::remove(Height height, std::shared_ptr<const CheckpointFile> file) {
  runtime_.submit(
      Queue::bulk_write,
      [&files = files_, height, file = std::move(file)]() mutable {
        (void)files.remove(numbered_name(checkpoint_prefix, height.value));  // a leftover only takes room
        file.reset();
      },
      [] {});
}

std::vector<CheckpointName> Checkpoints::names() const {
  std::vector<CheckpointName> names;
  for (auto next = on_disk_.rbegin(); next != on_disk_.rend() && names.size() < kept; ++next) {
    names.push_back(next->second->name());
  }
  return names;
}

std::shared_ptr<const CheckpointFile> Checkpoints::find(const CheckpointName& name) const {
  const auto found = on_disk_.find(name.height);
  return found != on_disk_.end() && found->second->name() == name ? found->second : nullptr;
}

Height Checkpoints::prune(std::optional<Height> in_use) {
  while (on_disk_.size() > kept) {
    const bool is_in_use = in_use && *in_use < std::next(on_disk_.begin())->first;
    if (is_in_use && on_disk_.size() <= kept_for_peers) break;
    auto oldest = on_disk_.extract(on_disk_.begin());
    remove(oldest.key(), std::move(oldest.mapped()));
  }
  return on_disk_.empty() ? Height{} : on_disk_.begin()->first;
}

}  // namespace keelhold
