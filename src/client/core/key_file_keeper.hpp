#pragma once

#include <set>

#include "client/core/key_cache.hpp"
#include "client/core/ledger_link.hpp"

namespace keelhold {

struct KeyFileRules {
  // A table of this many takes about 5 MB, and 10 ms to save.
  std::size_t max_table_keys = 65'536;
  // After a restart, this much of the book is read again.
  Duration max_table_age = 1min;
};

// Saves a KeyCache's tables, merges its files, loads those that it finds, and removes those that nobody
// needs.
//
// Nothing in the directory is trusted to be there, whole or recent. A file is loaded only after a proof that
// the cluster's journal begins with the one from which it was made, so it may outlive a recovery. Any number
// of processes and books may share the directory: no name is used twice, and a removed file stays readable.
class KeyFileKeeper {
 public:
  KeyFileKeeper(Runtime& runtime, Files& files, LedgerLink& link, KeyCache& cache, const Digest& ledger,
                BookId book, const KeyFileRules& rules);
  KeyFileKeeper(const KeyFileKeeper&) = delete;
  KeyFileKeeper& operator=(const KeyFileKeeper&) = delete;

  // A file may be about to extend the cache, so reading back from the journal should wait.
  bool is_loading() const { return is_loading_ || !has_listed_; }
  // Takes a file that has failed out of the cache, which must then read its ids again.
  void reject(const KeyFile::Shared& file, const Error& error);
  // Keys from before `horizon` have expired.
  Time poll(Time horizon);

 private:
  struct Listed {
    std::string name;
    TransferId after = 0;
    TransferId last = 0;

    static std::optional<Listed> parse(std::string_view prefix, const std::string& name);
    bool supersedes(const Listed& other) const;
  };

  std::string new_name(const KeySpan& span);
  void hash_journal(TransferId id, std::function<void(const Digest&)> done);
  void reject(const std::string& name, const Error& error);
  void tidy(TransferId expired_to);
  void load();
  void on_opened(const Listed& listed, const Expected<KeyFile::Shared>& file);
  void save();
  void merge();
  void after_writing(const Expected<KeyFile::Shared>& written, const std::string& name);

  Runtime& runtime_;
  Files& files_;
  LedgerLink& link_;
  KeyCache& cache_;
  Digest ledger_;
  BookId book_;
  KeyFileRules rules_;
  std::string prefix_;
  std::vector<Listed> listed_;
  std::set<std::string> rejected_;      // never loaded again by this process
  std::vector<std::string> to_remove_;  // by the next tidy()
  bool has_listed_ = false;
  bool is_tidying_ = false;
  bool is_loading_ = false;
  bool is_saving_ = false;
  bool is_merging_ = false;
  Time next_tidy_;
  Time next_write_;
};

}  // namespace keelhold
