#pragma once

#include "consensus/context.hpp"
#include "protocol/consistency_check.hpp"
#include "storage/mark_file.hpp"

namespace keelhold {

// Keeps the DiskMark on the disk up to date, from the replica's handover on.
//
// The mark gives way only to a journal that is known to continue it. A state that was read from the disk, or
// fetched, may be from the other side of a fork. So the mark then stays, with the files that lead to it,
// until history has proved which it is. Neither votes nor execution wait for that.
class JournalMarker {
 public:
  // Puts the question to the replica's own archive.
  using Ask = std::function<void(const ReadJournal&)>;

  JournalMarker(const Process& process, Files& files, Ask ask);
  JournalMarker(const JournalMarker&) = delete;
  JournalMarker& operator=(const JournalMarker&) = delete;

  // The state has been replaced by a fetched one.
  void on_jump();
  void on_answer(const JournalRun& run);
  // `header` is the state's.
  Time poll(const BlockHeader& header);

  // The block whose state the disk must still be able to give back, if any.
  std::optional<Height> unproven() const;
  // For the fork notice, once the state is proved not to continue the mark.
  std::optional<std::string> fork() const;

 private:
  Time prove(const DiskMark& mark, const BlockHeader& header);
  Time save(const DiskMark& mark);

  Runtime& runtime_;
  Files& files_;
  Seat seat_;
  Incarnation incarnation_;
  Ask ask_;

  std::optional<DiskMark> mark_;
  bool is_continued_;
  std::optional<ConsistencyCheck> check_;
  Time ask_at_;

  std::optional<DiskMark> saved_;
  bool has_file_ = false;  // that this process has written
  Time save_at_;           // never, during a write
};

}  // namespace keelhold
