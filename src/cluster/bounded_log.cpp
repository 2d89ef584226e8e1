#include "cluster/bounded_log.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace keelhold {

BoundedLog::BoundedLog(EventLoop& loop, std::filesystem::path file, Pipe pipe)
    : path_(std::move(file)), pipe_(std::move(pipe)), watch_(loop, pipe_.read.get(), [this] { copy(); }) {
  ::fcntl(pipe_.read.get(), F_SETFL, O_NONBLOCK);
  open();
}

void BoundedLog::open() {
  file_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
}

void BoundedLog::copy() {
  std::array<char, 64 * kib> buffer;
  const ssize_t count = ::read(pipe_.read.get(), buffer.data(), buffer.size());
  if (count > 0) append({buffer.data(), static_cast<std::size_t>(count)});
}

// A full disk loses lines, and stops nothing.
void BoundedLog::append(std::string_view text) {
  if (::write(file_.get(), text.data(), text.size()) < 0) return;
  if (std::cmp_less(::lseek(file_.get(), 0, SEEK_CUR), file_bytes)) return;
  std::error_code error;
  std::filesystem::rename(path_, path_.string() + ".old", error);
  open();
}

}  // namespace keelhold
