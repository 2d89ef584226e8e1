#include "host/order_record.hpp"

#include "base/mirrored_file.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "orders";

}  // namespace

Expected<> save_order_record(Files& files, const OrderRecord& record) {
  return write_mirrored(files, file_name, encode(record));
}

Expected<u64> load_highest_serial(Files& files, const Digest& cluster, Term term) {
  const auto file = read_mirrored(files, file_name, 1 * kib);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  const auto record = file.and_then([](const Mirrored& read) { return decode<OrderRecord>(read.contents); });
  return record && record->cluster == cluster && record->term == term ? record->serial : 0;
}

}  // namespace keelhold
