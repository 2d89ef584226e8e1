#pragma once

#include <filesystem>

#include "os/event_loop.hpp"
#include "os/spawn.hpp"

namespace keelhold {

// Copies what processes write to a pipe into a file. A full file is renamed to "<name>.old", over the last.
class BoundedLog {
 public:
  static constexpr std::size_t file_bytes = 8 * mib;

  BoundedLog(EventLoop& loop, std::filesystem::path file, Pipe pipe);

  // For processes to write to.
  int input() const { return pipe_.write.get(); }
  void append(std::string_view text);

 private:
  void open();
  void copy();

  std::filesystem::path path_;
  Pipe pipe_;
  Descriptor file_;
  Watch watch_;
};

}  // namespace keelhold
