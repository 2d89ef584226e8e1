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

std::optional<off_t> SentLog::History::offset_of(u64 index) const {
  if (index / block_entries == block_offsets.size()) return std::nullopt;
  return static_cast<off_t>(block_offsets[index / block_entries] + index % block_entries * sizeof(Sent));
}

Expected<> SentLog::replace(std::size_t gateway, u64 index, const Sent& sent) {
  History& history = histories_[gateway];
  const auto offset = history.offset_of(index);
  if (!offset) {
    history.newest[index % block_entries] = sent;
  } else if (::pwrite(file_.get(), &sent, sizeof sent, *offset) != sizeof sent) {
    return system_failure("cannot write the log of sent transfers");
  }
  return {};
}

Expected<std::vector<Sent>> SentLog::read(std::size_t gateway, u64 first, std::size_t count) const {
  const History& history = histories_[gateway];
  std::vector<Sent> all(count);
  for (std::span rest(all); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), block_entries - first % block_entries));
    const auto offset = history.offset_of(first);
    if (!offset) {
      std::copy_n(&history.newest[first % block_entries], part.size(), part.begin());
    } else if (std::cmp_not_equal(::pread(file_.get(), part.data(), part.size_bytes(), *offset),
                                  part.size_bytes())) {
      return system_failure("cannot read the log of sent transfers");
    }
    first += part.size();
    rest = rest.subspan(part.size());
  }
  return all;
}

}  // namespace keelhold::bench
