#pragma once

#include "base/files.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// The highest serial that a host has had from its warden. It is kept on the host, because it is what shows a
// warden that its own state is an old copy.
struct OrderRecord {
  Digest cluster{};
  Term term = 0;
  u64 serial = 0;
};

Expected<> save_order_record(Files& files, const OrderRecord& record);

// 0 if there is no intact record for this warden. Fails only if the file is unreadable.
Expected<u64> load_highest_serial(Files& files, const Digest& cluster, Term term);

}  // namespace keelhold
