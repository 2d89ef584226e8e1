#pragma once

#include "vault/shell/channels.hpp"

namespace keelhold {

// The writer, as an agent runs it for one vault and its checker: a thread for each lane. A store that hangs
// holds up those threads, so nobody ever waits for them.
class WriterService {
 public:
  // All lanes together may add this many bytes a second. That bounds the junk of a checker that is broken
  // into.
  WriterService(std::shared_ptr<StoreWriter> writer, u64 max_bytes_per_second);
  WriterService(const WriterService&) = delete;
  // Shuts the lanes, so that no further write begins.
  ~WriterService();

  void serve(Descriptor lane, WriteRights rights);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::vector<std::shared_ptr<const Descriptor>> lanes_;
};

}  // namespace keelhold
