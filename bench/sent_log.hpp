#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "protocol/request.hpp"

namespace keelhold::bench {

struct Sent {
  TransferId id = 0;  // zero if it never went out
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Position position = no_position;  // if its verdict came while it was among the newest
};

// Every transfer of some gateways, so that a resend of any depth finds its contents. All but each gateway's
// newest are in a nameless file.
class SentLog {
 public:
  static Expected<SentLog> create(const std::filesystem::path& directory, std::size_t gateways);

  u64 size(std::size_t gateway) const;
  Expected<> append(std::size_t gateway, const Sent& sent);
  void set_position(std::size_t gateway, u64 index, Position position);
  Expected<Sent> at(std::size_t gateway, u64 index) const;

 private:
  static constexpr std::size_t block_entries = 128;

  struct History {
    std::vector<u64> block_offsets;
    std::vector<Sent> newest;
  };

  SentLog(Descriptor file, std::size_t gateways) : file_(std::move(file)), histories_(gateways) {}

  Descriptor file_;
  u64 file_bytes_ = 0;
  std::vector<History> histories_;
};

}  // namespace keelhold::bench
