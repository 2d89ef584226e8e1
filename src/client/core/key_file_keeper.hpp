#pragma once

#include <map>
#include <set>

#include "client/core/key_cache.hpp"
#include "client/core/ledger_link.hpp"

namespace keelhold {

struct KeyFileRules {
  // A table of this many takes about 5 MB, and 10 ms to save.
  std::size_t max_table_keys = 65'536;
  // Each file costs a page of the journal, and merges.
  Duration max_table_age = 1min;
  // Not for a payer whose keys never expire: its horizon is only as far back as this run looks.
  bool removes_expired = true;
};

// Saves a KeyCache's tables, merges its files, loads those that it finds, and removes those that nobody
// needs.
//
// Nothing in the directory is trusted to be there, whole or recent. A file is loaded after a proof that the
// cluster's journal begins with the one from which it was made, so it may outlive a recovery. One that was
// written under this very cluster does not wait long for that proof. Any number of processes and books may
// share the directory: no name is used twice, and a removed file stays readable.
//
// A table that is not saved yet has a draft on disk, so that a process that is killed needs no history for
// the keys that it knew.
class KeyFileKeeper {
 public:
  // `owner` has the ledger, the book and the cluster.
  KeyFileKeeper(Runtime& runtime, Files& files, LedgerLink& link, KeyCache& cache, const KeyFileHeader& owner,
                const KeyFileRules& rules);
  KeyFileKeeper(const KeyFileKeeper&) = delete;
  KeyFileKeeper& operator=(const KeyFileKeeper&) = delete;

  // A file may be about to extend the cache, so reading back from the journal should wait.
  bool is_loading() const { return is_loading_ || !has_listed_; }
  // The last id of a file that has `id`, up to `limit`. With no such file, `id` itself.
  TransferId end_of_file_with(TransferId id, TransferId limit) const;
  // How far back the journal must be read until a file fits the cache. Earlier ids may be lost there.
  TransferId end_of_next_file() const;
  // Takes a file that has failed out of the cache, which must then read its ids again.
  void reject(const KeyFile::Shared& file, const Error& error);
  // Keys from before `horizon` have expired.
  Time poll(Time horizon);
  // From now on, no table waits to be saved.
  void hurry() { rules_.max_table_age = {}; }
  // False too while the disk fails.
  bool has_unsaved_keys() const;

 private:
  struct Listed {
    std::string name;
    TransferId after = 0;
    TransferId last = 0;

    static std::optional<Listed> parse(std::string_view prefix, const std::string& name);
    bool supersedes(const Listed& other) const;
  };

  TransferId last_file_end(TransferId id, TransferId limit) const;
  KeyFileHeader header_for(const KeySpan& span, const Digest& journal) const;
  std::string new_name(const KeySpan& span);
  void hash_journal(TransferId id, std::function<void(const Digest& journal, Time of_entry)> done);
  void reject(const std::string& name, const Error& error);
  void tidy(TransferId expired_to);
  void load();
  void on_opened(const Listed& listed, const Expected<KeyFile::Shared>& file);
  Time load_without_proof();
  void save();
  void save_draft();
  void merge();
  void after_writing(const Expected<KeyFile::Shared>& written, const std::string& name);

  Runtime& runtime_;
  Files& files_;
  LedgerLink& link_;
  KeyCache& cache_;
  KeyFileHeader owner_;
  KeyFileRules rules_;
  std::string prefix_;
  std::vector<Listed> listed_;
  std::set<std::string> rejected_;      // never loaded again by this process
  std::vector<std::string> to_remove_;  // by the next tidy()
  KeyFile::Shared unproved_;            // it is being loaded, and waits for its proof
  std::optional<Time> proof_due_;       // until a proof comes
  std::map<std::shared_ptr<KeyTable>, Listed> drafts_;
  bool has_listed_ = false;
  bool is_tidying_ = false;
  bool is_loading_ = false;
  bool is_saving_ = false;
  bool is_merging_ = false;
  Time next_tidy_;
  Time next_write_;
  Time next_draft_;
};

}  // namespace keelhold
