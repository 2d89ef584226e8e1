#include "recovery/checkpoints.hpp"

#include "recovery/numbered_files.hpp"

namespace keelhold {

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
  ++being_written_;
  awaiting_log_.push_back({height, std::move(pages), logged});
}

void Checkpoints::on_log_synced(LogMark mark) {
  for (; !awaiting_log_.empty() && awaiting_log_.front().logged <= mark; awaiting_log_.pop_front()) {
    write(awaiting_log_.front().height, std::move(awaiting_log_.front().pages));
  }
}

void Checkpoints::write(Height height, Snapshot pages) {
  runtime_.run(
      Queue::bulk_write,
      // The pages that execution has replaced meanwhile are freed here too, off the logic's thread.
      [&files = files_, height, pages = std::move(pages)]() mutable {
        return CheckpointFile::write(files, height, std::exchange(pages, {}));
      },
      [this](Expected<CheckpointFile> file) {
        if (!file) return runtime_.halt({"cannot write a checkpoint: " + file.error().message});
        --being_written_;
        add(std::move(*file));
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
