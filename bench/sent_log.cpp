#include "bench/sent_log.hpp"

#include <cstdlib>

#include "bench/write_all.hpp"

namespace keelhold::bench {

Expected<SentLog> SentLog::create(const std::filesystem::path& directory, std::size_t gateways) {
  std::string path = directory / "sent-XXXXXX";
  Descriptor file(::mkstemp(path.data()));
  if (!file || ::unlink(path.c_str()) != 0) return system_failure("cannot create", path);
  return SentLog(std::move(file), gateways);
}

u64 SentLog::size(std::size_t gateway) const {
  return histories_[gateway].block_offsets.size() * block_entries + histories_[gateway].newest.size();
}

Expected<> SentLog::append(std::size_t gateway, const Sent& sent) {
  History& history = histories_[gateway];
  if (history.newest.size() == block_entries) {
    const ByteView block(reinterpret_cast<const u8*>(history.newest.data()), block_entries * sizeof(Sent));
    KEELHOLD_TRY(write_all(file_, block, "the log of sent transfers"));
    history.block_offsets.push_back(std::exchange(file_bytes_, file_bytes_ + block.size()));
    history.newest.clear();
  }
  history.newest.push_back(sent);
  return {};
}

void SentLog::set_position(std::size_t gateway, u64 index, Position position) {
  History& history = histories_[gateway];
  if (index / block_entries == history.block_offsets.size())
    history.newest[index % block_entries].position = position;
}

Expected<Sent> SentLog::at(std::size_t gateway, u64 index) const {
  const History& history = histories_[gateway];
  if (index / block_entries == history.block_offsets.size()) return history.newest[index % block_entries];
  const u64 offset = history.block_offsets[index / block_entries] + index % block_entries * sizeof(Sent);
  Sent sent;
  if (::pread(file_.get(), &sent, sizeof sent, static_cast<off_t>(offset)) != sizeof sent) {
    return system_failure("cannot read the log of sent transfers");
  }
  return sent;
}

}  // namespace keelhold::bench
