#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "protocol/request.hpp"

namespace keelhold::bench {

struct Sent {
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Time date;      // of its call's key; zero if it never went out
  u32 index = 0;  // in its call
  u32 count = 1;
  // In the first of a call, once that is answered.
  TransferId id = 0;
  Position position = no_position;
};

// Every transfer of some gateways, so that a resend of any depth finds its call. All but each gateway's
// newest are in a nameless file.
class SentLog {
 public:
  static Expected<SentLog> create(const std::filesystem::path& directory, std::size_t gateways);

  u64 size(std::size_t gateway) const;
  Expected<> append(std::size_t gateway, const Sent& sent);
  Expected<> replace(std::size_t gateway, u64 index, const Sent& sent);
  Expected<std::vector<Sent>> read(std::size_t gateway, u64 first, std::size_t count) const;

 private:
  static constexpr std::size_t block_entries = 64;

  struct History {
    std::vector<u64> block_offsets;
    std::vector<Sent> newest;

    // Nothing if it is among the newest.
    std::optional<off_t> offset_of(u64 index) const;
  };

  SentLog(Descriptor file, std::size_t gateways) : file_(std::move(file)), histories_(gateways) {}

  Descriptor file_;
  u64 file_bytes_ = 0;
  std::vector<History> histories_;
};

}  // namespace keelhold::bench
