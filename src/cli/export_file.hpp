#pragma once

#include <filesystem>
#include <fstream>

#include "audit/jobs_in_order.hpp"
#include "cli/detailed_export.hpp"
#include "os/threads.hpp"

namespace keelhold {

// The file of `audit --export`. The workers format its rows, and a thread of its own writes them, so the
// replay waits only for a reader that stays slower. If the audit fails, it ends before the entry that is
// wrong.
class ExportFile {
 public:
  // Without `detailed`, only transfers get a row.
  ExportFile(std::filesystem::path path, const std::optional<DetailedExport>& detailed, Workers workers);
  ExportFile(const ExportFile&) = delete;
  ExportFile& operator=(const ExportFile&) = delete;
  ~ExportFile() { flush(); }

  // These two are for before the first entry.
  Expected<> check() const;
  void resume_in(WindowNumber open_window);

  // Takes what an EntryObserver gets.
  void add(Position position, const Entry& entry, ByteView stored);
  Expected<> close();

 private:
  struct Row {
    Position position = 0;
    std::optional<WindowNumber> window;
    Entry entry;
  };

  void hand_over();
  void flush();

  std::filesystem::path path_;
  std::ofstream file_;
  std::optional<DetailedExport> detailed_;
  std::vector<Row> rows_;  // not yet handed over
  WorkerPool writer_{"export", Priority::normal, 1};
  JobsInOrder<std::string> texts_;
  JobsInOrder<void> writes_;
};

}  // namespace keelhold
