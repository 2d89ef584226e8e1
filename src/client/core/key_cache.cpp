#include "client/core/key_cache.hpp"

#include "protocol/key_forms.hpp"

namespace keelhold {
namespace {

// About 6 MB. Any more are read from the journal, with the gap.
constexpr std::size_t max_runs_ahead = 65'536;

void add_key(KeyPart& part, const BookRun& run) {
  part.span.newest = std::max(part.span.newest, run.time);
  if (run.key) part.table->add(CachedKey::of(*run.key, run.first, run.time));
}

KeyPart part_of(const KeyFile::Shared& file) {
  return {.span = file->header().span, .file = file, .is_sealed = true};
}

}  // namespace

std::optional<BookRun> run_of(const KeyDigest& key, const CallResult& result) {
  const bool is_dated = result.disposition == Disposition::known && result.time != Time{};
  if (result.disposition != Disposition::executed && !is_dated) return std::nullopt;
  return BookRun{result.id, result.id + result.count - 1, key, result.time};
}

std::size_t KeyTable::SeededHash::operator()(const KeyDigest& key) const {
  const auto words = std::bit_cast<std::array<u64, 2>>(key);
  const auto product = static_cast<unsigned __int128>(words[0] ^ low) * (words[1] ^ high);
  return static_cast<u64>(product) ^ static_cast<u64>(product >> 64);
}

void KeyTable::add(const CachedKey& record) {
  if (!first_of_.try_emplace(stem_of(record.key), records_.size()).second) repeats_.push_back(record);
  records_.push_back(record);
}

void KeyTable::find(KeySearch& search) const {
  if (search.is_by_prefix) {
    for (const CachedKey& record : records_) search.offer(record);
    return;
  }
  const auto first = first_of_.find(stem_of(search.key));
  if (first == first_of_.end()) return;
  search.offer(records_[first->second]);
  for (const CachedKey& record : repeats_) search.offer(record);
}

KeyCache::KeyCache(Runtime& runtime, TransferId floor, TransferId last_id, Time time)
    : runtime_(runtime), floor_(floor) {
  parts_.push_back(new_table(last_id, time));
}

// A pause that ends after `now` was a leap that has been set back, and counts only up to `now`.
Time KeyCache::horizon(Time now, Duration retention) const {
  Time horizon = now - retention;
  Time later = now;
  for (auto part = parts_.rbegin(); part != parts_.rend() && later >= horizon; ++part) {
    horizon -= idle_between(part->span.end(), later);
    later = std::min(now, part->span.before);
    horizon -= std::min(part->span.idle, now - later);
  }
  return horizon;
}

KeyLookUp KeyCache::look_up(const KeySearch& search) const {
  KeyLookUp result{.search = search, .read_to = end()};
  for (const KeyPart& part : parts_) {
    if (part.span.newest < search.since) continue;
    if (part.table) {
      part.table->find(result.search);
    } else if (search.is_by_prefix || part.file->may_hold(search.key)) {
      result.files.push_back(part.file);
    }
  }
  return result;
}

bool KeyCache::rules_out(const KeyDigest& key, TransferId after) const {
  KeySearch search{key};
  for (auto part = parts_.rbegin(); part != parts_.rend(); ++part) {
    if (part->table) part->table->find(search);
    if (search.found || (part->file && part->file->may_hold(key))) return false;
    if (part->span.after <= after) return true;
  }
  return false;
}

void KeyCache::append(const BookRun& run) {
  if (run.first > end() + 1) {
    if (ahead_.size() < max_runs_ahead) ahead_.try_emplace(run.first, run);
    return;
  }
  const auto extend = [&](const BookRun& next) {
    if (next.last <= end()) return;
    parts_.back().span.idle += idle_between(parts_.back().span.end(), next.time);
    add_key(parts_.back(), next);
    parts_.back().span.last = next.last;
  };
  extend(run);
  while (!ahead_.empty() && ahead_.begin()->first <= end() + 1) {
    extend(ahead_.extract(ahead_.begin()).mapped());
  }
}

void KeyCache::prepend(std::span<const BookRun> runs) {
  if (runs.empty() || !extends_back(runs.front().first - 1, runs.back().last)) return;
  if (parts_.size() == 1 || parts_.front().is_sealed) push_front(new_table(begin(), {}));
  KeyPart& part = parts_.front();
  Time previous = runs.front().time;
  for (const BookRun& run : runs) {
    if (run.first > part.span.after) break;
    part.span.idle += idle_between(std::exchange(previous, run.time), run.time);
    add_key(part, run);
  }
  part.span.idle += idle_between(previous, part.span.before);
  part.span.after = runs.front().first - 1;
  part.span.before = runs.front().time;
}

void KeyCache::prepend(const KeyFile::Shared& file) {
  if (extends_back(file->header().span.after, file->header().span.last)) push_front(part_of(file));
}

void KeyCache::restart(TransferId id, Time time) {
  parts_ = {new_table(id, time)};
  ahead_.clear();
}

void KeyCache::expire(Time horizon) {
  while (parts_.size() > 1 && parts_[1].span.before < horizon) parts_.pop_front();
}

void KeyCache::drop(const KeyFile::Shared& file) {
  const auto part = std::ranges::find(parts_, file, &KeyPart::file);
  if (part != parts_.end()) parts_.erase(parts_.begin(), part + 1);
}

Time KeyCache::seal(std::size_t max_keys, Duration max_age) {
  Time next = never;
  for (KeyPart* part : {&parts_.front(), &parts_.back()}) {
    if (part->is_sealed || part->span.after == part->span.last) continue;
    const Time due = part->opened + max_age;
    part->is_sealed = part->table->records().size() >= max_keys || runtime_.now() >= due;
    if (!part->is_sealed) next = std::min(next, due);
  }
  if (parts_.back().is_sealed) parts_.push_back(new_table(end(), parts_.back().span.newest));
  return next;
}

void KeyCache::replace(const std::shared_ptr<KeyTable>& table, const KeyFile::Shared& file) {
  const auto part = std::ranges::find(parts_, table, &KeyPart::table);
  if (part != parts_.end()) *part = part_of(file);
}

void KeyCache::replace(const KeyFile::Shared& older, const KeyFile::Shared& newer,
                       const KeyFile::Shared& merged) {
  const auto part = std::ranges::find(parts_, older, &KeyPart::file);
  if (part == parts_.end() || (part + 1)->file != newer) return;
  *part = part_of(merged);
  parts_.erase(part + 1);
}

KeyPart KeyCache::new_table(TransferId at, Time before) const {
  return {.span = {.after = at, .last = at, .before = before},
          .table = std::make_shared<KeyTable>(runtime_),
          .opened = runtime_.now()};
}

void KeyCache::push_front(KeyPart part) {
  if (parts_.size() > 1) parts_.front().is_sealed = true;
  parts_.push_front(std::move(part));
}

}  // namespace keelhold
