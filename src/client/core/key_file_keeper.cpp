#include "client/core/key_file_keeper.hpp"

#include <charconv>

#include "client/core/jitter.hpp"

namespace keelhold {
namespace {

// A file expires whole, so the directory holds up to this much more than it must.
constexpr Duration max_file_period = std::chrono::days{4};
// Up to this many parts, only files of like size are merged, so that a key is rewritten about log2(n) times.
constexpr std::size_t max_uneven_parts = 24;
constexpr Duration tidy_interval = 10min;
constexpr Duration write_backoff = 10s;
// A draft rewrites its whole table, which takes up to 10 ms.
constexpr Duration draft_interval = 1s;

// The first entry of a page, and the roots of the whole subtrees before it. Those do not depend on the size
// of the tree.
struct JournalPrefix {
  static constexpr std::string_view domain = "keelhold/journal-prefix";

  std::vector<Digest> earlier;
  std::optional<Digest> leaf;
};

struct Merged {
  Expected<KeyFile::Shared> file;
  std::vector<std::pair<KeyFile::Shared, Error>> bad_inputs;
};

}  // namespace

std::optional<KeyFileKeeper::Listed> KeyFileKeeper::Listed::parse(std::string_view prefix,
                                                                  const std::string& name) {
  if (!name.starts_with(prefix)) return std::nullopt;
  Listed listed{name};
  const char* next = name.data() + prefix.size();
  for (TransferId* id : {&listed.after, &listed.last}) {
    const auto [end, error] = std::from_chars(next, name.data() + name.size(), *id);
    if (error != std::errc{} || *end != '-') return std::nullopt;
    next = end + 1;
  }
  return listed;
}

// No two files supersede each other, so two processes never remove both.
bool KeyFileKeeper::Listed::supersedes(const Listed& other) const {
  if (after > other.after || last < other.last) return false;
  return after < other.after || last > other.last ||
         (name < other.name && !other.name.ends_with(partial_suffix));
}

KeyFileKeeper::KeyFileKeeper(Runtime& runtime, Files& files, LedgerLink& link, KeyCache& cache,
                             const KeyFileHeader& owner, const KeyFileRules& rules)
    : runtime_(runtime),
      files_(files),
      link_(link),
      cache_(cache),
      owner_(owner),
      rules_(rules),
      prefix_(fmt::format("keys-{}-{}-", to_hex(ByteView(owner.ledger).first(8)), owner.book)) {}

// Among the files that begin before `id` and end by `limit`. 0 if there is none.
TransferId KeyFileKeeper::last_file_end(TransferId id, TransferId limit) const {
  TransferId end = 0;
  for (const Listed& listed : listed_) {
    if (listed.after < id && listed.last <= limit && !rejected_.contains(listed.name))
      end = std::max(end, listed.last);
  }
  return end;
}

TransferId KeyFileKeeper::end_of_next_file() const {
  return std::max(cache_.floor(), last_file_end(cache_.begin(), cache_.begin() - 1));
}

TransferId KeyFileKeeper::end_of_file_with(TransferId id, TransferId limit) const {
  return std::max(id, last_file_end(id, limit));
}

void KeyFileKeeper::reject(const KeyFile::Shared& file, const Error& error) {
  cache_.drop(file);
  reject(file->name(), error);
}

Time KeyFileKeeper::poll(Time horizon) {
  const Time now = runtime_.now();
  WakeTime wake(now);
  wake.offer(load_without_proof());
  cache_.expire(horizon);
  wake.offer(cache_.seal(rules_.max_table_keys, rules_.max_table_age));
  const bool is_warm = cache_.reaches(horizon);
  if (!is_tidying_ && now >= next_tidy_) tidy(is_warm && rules_.removes_expired ? cache_.begin() : 0);
  if (!is_loading_ && !is_warm) load();
  if (now >= next_draft_) save_draft();
  if (!is_saving_ && now >= next_write_) save();
  if (!is_merging_ && now >= next_write_) merge();
  wake.offer(next_tidy_);
  wake.offer(next_write_);
  wake.offer(next_draft_);
  return wake.earliest();
}

bool KeyFileKeeper::has_unsaved_keys() const {
  const auto is_unsaved = [](const KeyPart& part) { return part.table && part.span.after < part.span.last; };
  return runtime_.now() >= next_write_ &&
         (is_merging_ || is_tidying_ || std::ranges::any_of(cache_.parts(), is_unsaved));
}

KeyFileHeader KeyFileKeeper::header_for(const KeySpan& span, const Digest& journal) const {
  return {owner_.ledger, owner_.book, span, journal, owner_.cluster};
}

std::string KeyFileKeeper::new_name(const KeySpan& span) {
  return fmt::format("{}{}-{}-{:016x}", prefix_, span.after, span.last, runtime_.random());
}

void KeyFileKeeper::hash_journal(TransferId id, std::function<void(const Digest&, Time)> done) {
  link_.fetch({owner_.book, id - 1}, 1, [done = std::move(done)](const EntryPage& page) {
    const PageEntry& entry = page.entries.front();
    const auto earlier = page.proof.begin() + std::popcount(entry.position);
    done(digest_of(JournalPrefix{{page.proof.begin(), earlier}, view_leaf(entry.view)}),
         entry.view.head.time);
  });
}

void KeyFileKeeper::reject(const std::string& name, const Error& error) {
  if (!rejected_.insert(name).second) return;
  runtime_.warn("not using a file of the key cache: {}", error.message);
  if (!error.unreadable) to_remove_.push_back(name);
  has_listed_ = false;
  next_tidy_ = {};
}

void KeyFileKeeper::tidy(TransferId expired_to) {
  std::vector<Listed> own;
  for (const KeyPart& part : cache_.parts()) {
    if (part.file) own.push_back({part.file->name(), part.span.after, part.span.last});
  }
  is_tidying_ = true;
  next_tidy_ = runtime_.now() + tidy_interval;
  // Whatever cannot be listed or removed now only costs time or space, until the next try.
  auto work = [&files = files_, prefix = prefix_, own, expired_to, bad = std::exchange(to_remove_, {})] {
    for (const std::string& name : bad) std::ignore = files.remove(name);
    std::vector<Listed> kept;
    for (const std::string& name : files.list().value_or(std::vector<std::string>{})) {
      const auto listed = Listed::parse(prefix, name);
      if (!listed) continue;
      if (listed->last <= expired_to ||
          std::ranges::any_of(own, [&](const Listed& one) { return one.supersedes(*listed); })) {
        std::ignore = files.remove(name);
      } else if (!name.ends_with(partial_suffix)) {
        kept.push_back(*listed);
      }
    }
    return kept;
  };
  runtime_.run(Queue::bulk_read, std::move(work), [this](std::vector<Listed> kept) {
    listed_ = std::move(kept);
    has_listed_ = true;
    is_tidying_ = false;
  });
}

void KeyFileKeeper::load() {
  const Listed* best = nullptr;
  for (const Listed& listed : listed_) {
    // An id beyond the cache's end may not exist, and then no proof would ever come.
    const bool fits =
        listed.after < cache_.begin() && listed.last >= cache_.begin() && listed.last <= cache_.end();
    if (fits && !rejected_.contains(listed.name) && (best == nullptr || listed.after < best->after)) {
      best = &listed;
    }
  }
  if (best == nullptr) return;
  is_loading_ = true;
  runtime_.run(
      Queue::supply, [&files = files_, name = best->name] { return KeyFile::open(files, name); },
      [this, listed = *best](const Expected<KeyFile::Shared>& file) { on_opened(listed, file); });
}

void KeyFileKeeper::on_opened(const Listed& listed, const Expected<KeyFile::Shared>& file) {
  const auto is_as_named = [&](const KeyFileHeader& header) {
    return header.ledger == owner_.ledger && header.book == owner_.book &&
           header.span.after == listed.after && header.span.last == listed.last;
  };
  if (!file || !is_as_named((*file)->header())) {
    is_loading_ = false;
    return reject(listed.name, file ? Error{listed.name + " is not what its name says"} : file.error());
  }
  unproved_ = *file;
  const bool is_of_this_cluster = unproved_->header().cluster == owner_.cluster;
  // One proof that does not come is enough to wait for.
  if (proof_due_ && is_of_this_cluster) return;
  proof_due_ = runtime_.now() + history_timeout;
  hash_journal(listed.last, [this, opened = *file, is_of_this_cluster](const Digest& journal, Time of_entry) {
    proof_due_.reset();
    // A file that has not asked for its proof is then loaded anew.
    if (std::exchange(unproved_, nullptr)) is_loading_ = false;
    const KeyFileHeader& header = opened->header();
    if (header.is_draft() ? !is_of_this_cluster || of_entry != header.span.newest
                          : journal != header.journal) {
      return reject(opened, Error{opened->name() + " may have entries that the journal has lost"});
    }
    cache_.prepend(opened);
  });
}

// Returns when to call it again.
Time KeyFileKeeper::load_without_proof() {
  if (!unproved_ || unproved_->header().cluster != owner_.cluster) return never;
  if (runtime_.now() < proof_due_.value()) return *proof_due_;
  cache_.prepend(std::exchange(unproved_, nullptr));
  is_loading_ = false;
  return never;
}

void KeyFileKeeper::save() {
  const auto part =
      std::ranges::find_if(cache_.parts(), [](const KeyPart& one) { return one.table && one.is_sealed; });
  if (part == cache_.parts().end()) return;
  is_saving_ = true;
  hash_journal(part->span.last,
               [this, span = part->span, table = part->table](const Digest& journal, Time /*of_entry*/) {
                 const KeyFileHeader header = header_for(span, journal);
                 const std::string name = new_name(span);
                 runtime_.run(
                     Queue::bulk_write,
                     [&files = files_, name, header, table] {
                       return KeyFile::write(files, name, header, table->records());
                     },
                     [this, name, table](const Expected<KeyFile::Shared>& file) {
                       is_saving_ = false;
                       if (file) cache_.replace(table, *file);
                       if (file && drafts_.contains(table))
                         to_remove_.push_back(drafts_.extract(table).mapped().name);
                       after_writing(file, name);
                     });
               });
}

void KeyFileKeeper::save_draft() {
  const auto& parts = cache_.parts();
  std::erase_if(drafts_, [&](const auto& draft) {
    return std::ranges::count(parts, draft.first, &KeyPart::table) == 0;
  });
  const auto part = std::ranges::find_if(parts.rbegin(), parts.rend(), [&](const KeyPart& one) {
    if (!one.table || one.span.after == one.span.last) return false;
    const auto draft = drafts_.find(one.table);
    return draft == drafts_.end() || draft->second.after != one.span.after ||
           draft->second.last != one.span.last;
  });
  if (part == parts.rend()) return;
  const std::string name = new_name(part->span);
  const Listed previous = std::exchange(drafts_[part->table], {name, part->span.after, part->span.last});
  next_draft_ = never;
  auto work = [&files = files_, name, previous, header = header_for(part->span, {}),
               records = part->table->records()] {
    const bool is_written = KeyFile::write(files, name, header, records).has_value();
    if (!is_written) std::ignore = files.remove(name + std::string(partial_suffix));
    if (is_written && !previous.name.empty()) std::ignore = files.remove(previous.name);
    return is_written;
  };
  // A disk that keeps failing is reported by save().
  runtime_.run(Queue::bulk_write, std::move(work), [this, previous, table = part->table](bool is_written) {
    if (!is_written) drafts_[table] = previous;
    next_draft_ = runtime_.now() + (is_written ? draft_interval : write_backoff);
  });
}

void KeyFileKeeper::merge() {
  const auto& parts = cache_.parts();
  KeyFile::Shared older;
  KeyFile::Shared newer;
  for (std::size_t index = 1; index < parts.size(); ++index) {
    const KeyPart& first = parts[index - 1];
    const KeyPart& second = parts[index];
    if (!first.file || !second.file || second.span.newest - first.span.before > max_file_period) continue;
    // The merged file would be a draft too, and be lost to a recovery.
    if (second.file->header().is_draft()) continue;
    const auto [small, large] = std::minmax({first.file->size(), second.file->size()});
    if (large > 2 * small + 1 && parts.size() <= max_uneven_parts) continue;
    if (older && older->size() + newer->size() <= small + large) continue;
    older = first.file;
    newer = second.file;
  }
  if (!older) return;
  is_merging_ = true;
  const std::string name = new_name(KeyFile::merged_header(*older, *newer).span);
  auto work = [&files = files_, name, older, newer] {
    Merged merged{KeyFile::merge(files, name, *older, *newer)};
    if (merged.file) return merged;
    for (const KeyFile::Shared& input : {older, newer}) {
      if (const auto read = input->verify(); !read) merged.bad_inputs.emplace_back(input, read.error());
    }
    return merged;
  };
  runtime_.run(Queue::bulk_read, std::move(work), [this, name, older, newer](const Merged& merged) {
    is_merging_ = false;
    if (merged.file) cache_.replace(older, newer, *merged.file);
    for (const auto& [input, error] : merged.bad_inputs) reject(input, error);
    after_writing(merged.file, name);
  });
}

void KeyFileKeeper::after_writing(const Expected<KeyFile::Shared>& written, const std::string& name) {
  next_tidy_ = {};
  if (written) return;
  runtime_.warn("cannot write a file of the key cache, and will try again: {}", written.error().message);
  to_remove_.push_back(name + std::string(partial_suffix));
  next_write_ = runtime_.now() + write_backoff;
}

}  // namespace keelhold
