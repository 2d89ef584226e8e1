#include "client/untold_transfer.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

std::string line_for(std::string_view key) {
  return fmt::format("{} {}", key, to_hex(sha256({bytes_of(key)})));
}

}  // namespace

Expected<UntoldTransfer> UntoldTransfer::lock(const std::filesystem::path& directory, BookId book,
                                              const CallOperation& operation, Duration timeout) {
  const HalfDigest contents = halves_of(sha256({encode(book), encode(operation)})).first;
  const std::filesystem::path path = directory / "locks";
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return system_failure("cannot open", path.string());
  const flock own_byte{.l_type = F_WRLCK,
                       .l_whence = SEEK_SET,
                       .l_start = std::bit_cast<std::array<u32, 4>>(contents).front(),
                       .l_len = 1};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (::fcntl(file.get(), F_OFD_SETLK, &own_byte) != 0) {
    if (errno != EAGAIN && errno != EACCES) return system_failure("cannot lock", path.string());
    if (std::chrono::steady_clock::now() >= deadline) {
      return failure("nothing new was sent, since an equal command is still running: wait for it to end");
    }
    std::this_thread::sleep_for(5ms);
  }
  return UntoldTransfer(std::move(file), directory / fmt::format("untold-{}-{}", book, to_hex(contents)));
}

bool UntoldTransfer::is_noted(const std::filesystem::path& directory, BookId book, std::string_view key) {
  const std::string start = fmt::format("untold-{}-", book);
  std::error_code unreadable;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(directory, unreadable), [&](const auto& file) {
        return file.path().filename().string().starts_with(start) && load_text(file, kib) == line_for(key);
      });
}

Expected<std::optional<std::string>> UntoldTransfer::key() const {
  if (::access(note_.c_str(), F_OK) != 0 && errno == ENOENT) return std::nullopt;
  const auto text = load_text(note_, kib);
  KEELHOLD_TRY(text);
  std::string key = text->substr(0, text->find(' '));
  if (*text != line_for(key)) {
    return failure("{} is damaged. It stood for an equal transfer, so see the statement before you delete it",
                   note_.string());
  }
  return key;
}

Expected<> UntoldTransfer::note(std::string_view key) const {
  return store_file(note_, bytes_of(line_for(key)), Readers::owner);
}

// If this is lost, the next equal run only tells the verdict again.
void UntoldTransfer::forget() const {
  ::unlink(note_.c_str());
}

// The same holds here.
void UntoldTransfer::mark_old_verdict_told(TransferId id) const {
  std::ignore = store_file(mark_for(id), {}, Readers::owner);
}

std::filesystem::path UntoldTransfer::mark_for(TransferId id) const {
  return fmt::format("{}.told-{}", note_.string(), id);
}

}  // namespace keelhold
