#include "replica/checkpoint_fetcher.hpp"

#include "protocol/slowest_answer.hpp"

namespace keelhold {
namespace {

std::optional<EarlierJournal> journal_of(const Executor* state) {
  if (state == nullptr) return std::nullopt;
  EarlierJournal own{state->chain().header.journal_size, state->chain().header.journal_root};
  if (!state->is_busy()) own.sealed = state->machine().ledger().journal().pages().nodes();
  return own;
}

}  // namespace

void CheckpointFetcher::on_manifest(const Manifest& manifest) {
  if (is_fetching()) transfer_->on_manifest(manifest);
}

void CheckpointFetcher::on_piece(PeerId from, const Piece& piece) {
  if (!is_fetching()) return;
  const u32 before = pieces_fetched();
  transfer_->on_piece(from, piece);
  if (pieces_fetched() > before && !is_retrying()) worked_at_ = progress_at_ = process_.now();
}

Time CheckpointFetcher::poll(std::optional<Height> executed, bool needs_state, const Executor* state) {
  KEELHOLD_ASSERT(executed || needs_state);
  if (installing_) return never;
  if (transfer_ && executed && (!needs_state || transfer_->target().height <= *executed)) transfer_.reset();
  if (needs_state && (!transfer_ || transfer_->is_stalled())) choose_checkpoint(executed);
  drop_unwanted_file();
  if (!transfer_) return never;
  if (!is_retrying() && process_.now() < progress_at_ + slowest_answer) worked_at_ = process_.now();
  if (!writing_) write_next_piece();
  if (!transfer_->is_complete()) return transfer_->poll();
  if (!writing_) install(state);
  return never;
}

// A replica that executes its way to the target writes a file of the same name. That waits for a sync, so
// this removal is queued before it.
void CheckpointFetcher::drop_unwanted_file() {
  if (!partial_ || (transfer_ && transfer_->target() == partial_->name)) return;
  checkpoints_.abandon(std::move(partial_->file));
  partial_.reset();
}

void CheckpointFetcher::write_next_piece() {
  const CheckpointName& target = transfer_->target();
  if (!partial_) partial_ = {target, checkpoints_.expect(target.height)};
  const Snapshot* pages = transfer_->pages_of(partial_->pieces);
  if (pages == nullptr) return;
  ++partial_->pieces;
  writing_ = true;
  checkpoints_.append(partial_->file, *pages, [this] { writing_ = false; });
}

void CheckpointFetcher::install(const Executor* state) {
  KEELHOLD_ASSERT(partial_->pieces == transfer_->pieces_total());
  installing_ = true;
  Checkpoints::Incoming file = std::exchange(partial_, std::nullopt)->file;
  checkpoints_.install(std::move(file), transfer_->take_pages(), journal_of(state),
                       [this](StateMachine checkpoint) {
                         KEELHOLD_ASSERT(installing_ && transfer_);
                         installing_ = false;
                         transfer_.reset();
                         on_installed_(std::move(checkpoint));
                       });
}

// The newest that is ahead of the state. If that has proved to have no intact copy, the next older, in turn.
void CheckpointFetcher::choose_checkpoint(std::optional<Height> executed) {
  std::vector<CheckpointName> known = checkpoints_.names();
  if (once_held_ != CheckpointName{}) known.push_back(once_held_);
  std::vector<CheckpointName> names = peers_.checkpoints(process_.verifier, process_.now(), known);
  if (executed) std::erase_if(names, [&](const CheckpointName& name) { return name.height <= *executed; });
  if (names.empty()) {
    if (executed) transfer_.reset();
    return;
  }
  std::size_t choice = 0;
  if (transfer_ && transfer_->has_met_damage()) damaged_.insert(transfer_->target());
  std::erase_if(damaged_, [&](const CheckpointName& name) { return std::ranges::count(names, name) == 0; });
  if (!transfer_) progress_at_ = process_.now();
  if (transfer_ && transfer_->looks_hopeless()) {
    const auto tried = std::ranges::find(names, transfer_->target());
    if (tried != names.end()) choice = static_cast<std::size_t>(tried - names.begin() + 1) % names.size();
  }
  process_.runtime.info("fetches checkpoint {}", names[choice].height);
  if (!transfer_) transfer_.emplace(process_, peers_);
  transfer_->aim_at(names[choice]);
  const auto own = checkpoints_.find(names[choice]);
  if (!own || std::exchange(reading_own_pieces_, true)) return;
  process_.runtime.run(
      Queue::supply, [own] { return own->read_intact_pieces(); },
      [this, own](std::vector<std::optional<Snapshot>> pieces) {
        reading_own_pieces_ = false;
        if (is_fetching()) transfer_->on_own_pieces(own->manifest(), std::move(pieces));
      });
}

}  // namespace keelhold
